#include "coordinator/access/index/shadowing_objects.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <span>

#include "postgres/catalog_rows.h"

extern "C" {
#include "catalog/namespace.h"
#include "catalog/pg_cast.h"
#include "catalog/pg_collation.h"
#include "catalog/pg_namespace.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_ts_config.h"
#include "catalog/pg_ts_dict.h"
#include "catalog/pg_type.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// Includes pg_catalog. After an error, the abort restores the role.
std::vector<Oid> list_path_schemas(Oid role_oid) {
  Oid previous_role_oid = InvalidOid;
  int security_flags = 0;
  GetUserIdAndSecContext(&previous_role_oid, &security_flags);
  SetUserIdAndSecContext(role_oid, security_flags | SECURITY_LOCAL_USERID_CHANGE);
  std::vector<Oid> oids;
  const auto fetch_schemas = [&] {
    return call_postgres(
        [&] { return fetch_search_path_array(oids.data(), static_cast<int>(oids.size())); });
  };
  for (int count = 0; count = fetch_schemas(), count != std::ssize(oids);) oids.resize(count);
  SetUserIdAndSecContext(previous_role_oid, security_flags);
  return oids;
}

// The schema that "$user" denotes for this role, and for no other.
bool is_private_schema(Oid schema_oid, Oid role_oid) {
  return call_postgres([&] {
    HeapTuple row = SearchSysCacheCopy1(NAMESPACEOID, ObjectIdGetDatum(schema_oid));
    return row != nullptr && get_form<FormData_pg_namespace>(row).nspowner == role_oid &&
           heap_attisnull(row, Anum_pg_namespace_nspacl, nullptr) &&
           std::string_view(NameStr(get_form<FormData_pg_namespace>(row).nspname)) ==
               GetUserNameFromId(role_oid, false);
  });
}

// The objects of one catalog.
template <typename Form>
struct NamedObjects {
  struct Object {
    std::string name;
    ObjectAddress address;
    // Copied, because the object may be dropped concurrently.
    HeapTuple row = nullptr;
  };

  NamedObjects(Oid catalog_oid, NameData Form::* name, Oid Form::* schema,
               std::span<const Oid> schema_oids) {
    visit_latest_catalog_rows(catalog_oid, [&](HeapTuple row) {
      const auto& form = get_form<Form>(row);
      if (form.*schema == PG_CATALOG_NAMESPACE) {
        builtin_names.emplace(NameStr(form.*name));
      } else if (std::ranges::count(schema_oids, form.*schema) > 0) {
        others.push_back({NameStr(form.*name), {catalog_oid, form.oid, 0}, call_postgres([&] {
                            return heap_copytuple(row);
                          })});
      }
    });
  }

  absl::flat_hash_set<std::string> builtin_names;
  // Those in `schema_oids`.
  std::vector<Object> others;
};

// Unlike an overload, such an object has precedence only in a schema before pg_catalog.
void add_hiding_objects(std::span<const Oid> preceding_oids, ShadowingObjects& result) {
  if (preceding_oids.empty()) return;
  const auto add_catalog = [&](Oid catalog_oid, auto name, auto schema) {
    const NamedObjects objects(catalog_oid, name, schema, preceding_oids);
    for (const auto& object : objects.others) {
      if (objects.builtin_names.contains(object.name)) result.emplace("", object.address);
    }
  };
  add_catalog(TypeRelationId, &FormData_pg_type::typname, &FormData_pg_type::typnamespace);
  add_catalog(RelationRelationId, &FormData_pg_class::relname, &FormData_pg_class::relnamespace);
  add_catalog(CollationRelationId, &FormData_pg_collation::collname,
              &FormData_pg_collation::collnamespace);
  add_catalog(TSConfigRelationId, &FormData_pg_ts_config::cfgname,
              &FormData_pg_ts_config::cfgnamespace);
  add_catalog(TSDictionaryRelationId, &FormData_pg_ts_dict::dictname,
              &FormData_pg_ts_dict::dictnamespace);
}

void add_operators(std::span<const Oid> schema_oids, ShadowingObjects& result) {
  const NamedObjects operators(OperatorRelationId, &FormData_pg_operator::oprname,
                               &FormData_pg_operator::oprnamespace, schema_oids);
  for (const auto& object : operators.others) {
    if (operators.builtin_names.contains(object.name)) result.emplace(object.name, object.address);
  }
}

// Returns the type of the argument of a call that has exactly one, or InvalidOid.
Oid get_sole_argument_type(const FormData_pg_proc& function) {
  if (function.pronargs == 0 || function.pronargs - function.pronargdefaults > 1) return InvalidOid;
  return function.pronargs == 1 && function.provariadic != InvalidOid
             ? function.provariadic
             : function.proargtypes.values[0];
}

// The types to which the parser can convert a row.
class RowTargetTypes {
 public:
  RowTargetTypes() {
    visit_latest_catalog_rows(CastRelationId, [&](HeapTuple row) {
      const auto& cast = get_form<FormData_pg_cast>(row);
      if (cast.oid >= FirstNormalObjectId &&
          call_postgres([&] { return type_is_rowtype(cast.castsource); })) {
        cast_target_oids_.insert(cast.casttarget);
      }
    });
  }

  [[nodiscard]] bool has_type(Oid type_oid) const {
    return call_postgres([&] {
      if (!SearchSysCacheExists1(TYPEOID, ObjectIdGetDatum(type_oid))) return false;
      return type_oid == ANYOID || IsPolymorphicType(type_oid) || type_is_rowtype(type_oid) ||
             cast_target_oids_.contains(getBaseType(type_oid));
    });
  }

 private:
  absl::flat_hash_set<Oid> cast_target_oids_;
};

// name(value) can call a function, convert the value to a type, or select a field of a row.
void add_callable_objects(std::span<const Oid> schema_oids, ShadowingObjects& result) {
  const NamedObjects functions(ProcedureRelationId, &FormData_pg_proc::proname,
                               &FormData_pg_proc::pronamespace, schema_oids);
  const NamedObjects types(TypeRelationId, &FormData_pg_type::typname,
                           &FormData_pg_type::typnamespace, schema_oids);
  const RowTargetTypes row_targets;
  const auto add_object = [&](const auto& object, Oid argument_type_oid) {
    if (functions.builtin_names.contains(object.name) ||
        types.builtin_names.contains(object.name) || row_targets.has_type(argument_type_oid)) {
      result.emplace(object.name, object.address);
    }
  };
  for (const auto& function : functions.others)
    add_object(function, get_sole_argument_type(get_form<FormData_pg_proc>(function.row)));
  for (const auto& type : types.others) {
    // The parser does not take the name of a composite type for a conversion.
    if (get_form<FormData_pg_type>(type.row).typrelid == InvalidOid)
      add_object(type, type.address.objectId);
  }
}

}  // namespace

ShadowingObjects find_shadowing_objects(Oid role_oid, const std::set<Oid>& other_schema_oids,
                                        bool omits_private_schemas) {
  std::vector<Oid> schema_oids = list_path_schemas(role_oid);
  if (omits_private_schemas)
    std::erase_if(schema_oids, [&](Oid oid) { return is_private_schema(oid, role_oid); });
  schema_oids.insert(schema_oids.end(), other_schema_oids.begin(), other_schema_oids.end());
  ShadowingObjects result;
  if (schema_oids.size() == 1) return result;
  add_hiding_objects({schema_oids.begin(), std::ranges::find(schema_oids, PG_CATALOG_NAMESPACE)},
                     result);
  add_operators(schema_oids, result);
  add_callable_objects(schema_oids, result);
  return result;
}

}  // namespace mpp

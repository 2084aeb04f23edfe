#include "coordinator/access/index/name_guard.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "coordinator/access/index/index_code.h"
#include "coordinator/catalog/row_visibility.h"
#include "coordinator/query/analysis/postgres_tree.h"
#include "postgres/catalog_rows.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "catalog/namespace.h"
#include "catalog/objectaddress.h"
#include "catalog/pg_collation_d.h"
#include "catalog/pg_operator_d.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_ts_config_d.h"
#include "catalog/pg_ts_dict_d.h"
#include "catalog/pg_type_d.h"
#include "mb/pg_wchar.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/inval.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// The objects that a role without the superuser attribute can create, and that code can name.
constexpr Oid kCatalogOids[] = {ProcedureRelationId,   OperatorRelationId,  TypeRelationId,
                                RelationRelationId,    CollationRelationId, TSConfigRelationId,
                                TSDictionaryRelationId};

struct NamedObject {
  Oid catalog_oid = InvalidOid;
  Oid oid = InvalidOid;
  Oid schema_oid = InvalidOid;
  Oid owner_oid = InvalidOid;
};

using ObjectName = std::pair<Oid, std::string>;

// The call of a function with one argument has the syntax of a cast to a type.
ObjectName make_object_name(Oid catalog_oid, const char* name) {
  return {catalog_oid == TypeRelationId ? ProcedureRelationId : catalog_oid, name};
}

// Unlike fetch_search_path(), this never creates the temporary schema.
std::vector<Oid> list_path_schemas() {
  std::vector<Oid> oids(call_postgres([] { return fetch_search_path_array(nullptr, 0); }));
  call_postgres([&] { fetch_search_path_array(oids.data(), static_cast<int>(oids.size())); });
  return oids;
}

// `source` is in lower case. PostgreSQL truncates a long identifier at a character boundary.
bool has_identifier(std::string_view source, const std::string& name) {
  const std::string word = absl::AsciiStrToLower(name);
  const bool may_be_truncated = word.size() >= NAMEDATALEN - MAX_MULTIBYTE_CHAR_LEN;
  const auto is_word_character = [&](size_t index) {
    return index < source.size() && (absl::ascii_isalnum(source[index]) || source[index] == '_');
  };
  for (size_t index = source.find(word); index != source.npos;
       index = source.find(word, index + 1)) {
    if ((index == 0 || !is_word_character(index - 1)) &&
        (may_be_truncated || !is_word_character(index + word.size()))) {
      return true;
    }
  }
  return false;
}

// C-style code.
List* list_operators(Node* node) {
  if (IsA(node, OpExpr) || IsA(node, DistinctExpr) || IsA(node, NullIfExpr))
    return lappend_oid(NIL, as<OpExpr>(node)->opno);
  if (IsA(node, ScalarArrayOpExpr)) return lappend_oid(NIL, as<ScalarArrayOpExpr>(node)->opno);
  return IsA(node, RowCompareExpr) ? as<RowCompareExpr>(node)->opnos : NIL;
}

class NameGuard {
 public:
  explicit NameGuard(Relation table) : table_(table) {
    for (const Oid catalog_oid : kCatalogOids) read_catalog(catalog_oid);
    absl::erase_if(objects_, [](const auto& entry) {
      return std::ranges::all_of(entry.second, [&](const NamedObject& object) {
        return object.owner_oid == entry.second.front().owner_oid;
      });
    });
  }

  [[nodiscard]] const std::optional<ShadowingObject>& get_shadowing_object() const {
    return shadowing_object_;
  }

  void check_function(Oid function_oid) {
    if (!checked_calls_.emplace(function_oid, GetUserId(), namespace_search_path).second) return;
    HeapTuple function =
        call_postgres([&] { return SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function_oid)); });
    function_owner_oids_.insert(get_form<FormData_pg_proc>(function).proowner);
    check_source(call_postgres([&] {
      return TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, function, Anum_pg_proc_prosrc));
    }));
  }

  // No hook observes the lookup of a type, as for a variable, so any word may be the name of one.
  void check_source(const char* text) {
    const std::string source = absl::AsciiStrToLower(text);
    const std::vector<Oid> path = list_path_schemas();
    for (const auto& [name, objects] : objects_) {
      if (!has_identifier(source, name.second)) continue;
      for (const NamedObject& object : objects) {
        if (object.catalog_oid == ProcedureRelationId || object.catalog_oid == OperatorRelationId)
          continue;
        const auto precedes_object = [&](const NamedObject& other) {
          return other.catalog_oid == object.catalog_oid &&
                 std::ranges::find(path, other.schema_oid) <
                     std::ranges::find(path, object.schema_oid);
        };
        if (std::ranges::none_of(objects, precedes_object)) check_object(object, path);
      }
    }
  }

  // Of functions and operators, only the overload that the parser has chosen matters.
  void check_query(Query* query) {
    const std::vector<Oid> path = list_path_schemas();
    const auto check_overload = [&](Oid catalog_oid, Oid oid, char* (*get_name)(Oid)) {
      const auto entry = objects_.find(
          make_object_name(catalog_oid, call_postgres([&] { return get_name(oid); })));
      if (entry == objects_.end()) return;
      for (const NamedObject& object : entry->second) {
        if (object.catalog_oid == catalog_oid && object.oid == oid) check_object(object, path);
      }
    };
    const bool is_call = query->utilityStmt != nullptr && IsA(query->utilityStmt, CallStmt);
    Node* tree = is_call ? as_node(as<CallStmt>(query->utilityStmt)->funcexpr) : as_node(query);
    visit_descendants(tree, [&](Node* node, Index) {
      foreach_oid(oid, call_postgres([&] { return list_operators(node); })) {
        check_overload(OperatorRelationId, oid, get_opname);
      }
      visit_node_functions(
          node, [&](Oid oid) { check_overload(ProcedureRelationId, oid, get_func_name); });
    });
  }

  // A function can catch the error of a check, and continue.
  void stop_after_refusal() const {
    if (shadowing_object_) throw Error(sqlstate::kInsufficientPrivilege, "shadowing object");
  }

 private:
  void read_catalog(Oid catalog_oid) {
    const OpenRelation catalog(catalog_oid);
    const auto [oid_column, name_column, schema_column, owner_column] = call_postgres([&] {
      return std::array{get_object_attnum_oid(catalog_oid), get_object_attnum_name(catalog_oid),
                        get_object_attnum_namespace(catalog_oid),
                        get_object_attnum_owner(catalog_oid)};
    });
    absl::flat_hash_map<Oid, bool> is_temporary_by_schema;
    visit_catalog_rows(catalog_oid, nullptr, [&](HeapTuple row) {
      const auto get_column = [&](AttrNumber column) {
        bool is_null = false;
        return heap_getattr(row, column, catalog->rd_att, &is_null);
      };
      const Oid schema_oid = DatumGetObjectId(get_column(schema_column));
      const auto [entry, is_new] = is_temporary_by_schema.try_emplace(schema_oid);
      if (is_new) entry->second = call_postgres([&] { return isAnyTempNamespace(schema_oid); });
      if (entry->second) return;
      const Oid owner_oid = DatumGetObjectId(get_column(owner_column));
      owner_oids_by_schema_[schema_oid].insert(owner_oid);
      objects_[make_object_name(catalog_oid, NameStr(*DatumGetName(get_column(name_column))))]
          .push_back(
              {catalog_oid, DatumGetObjectId(get_column(oid_column)), schema_oid, owner_oid});
    });
  }

  [[nodiscard]] bool is_trusted_role(Oid role_oid) const {
    return call_postgres([&] { return can_role_read_table(role_oid, table_); }) ||
           std::ranges::any_of(function_owner_oids_, [&](Oid owner_oid) {
             return call_postgres([&] { return has_privs_of_role(role_oid, owner_oid); });
           });
  }

  // The session may have changed its role, or be in a SECURITY DEFINER function.
  [[nodiscard]] bool is_own_role(Oid role_oid) const {
    return !is_trusted_role(role_oid) && call_postgres([&] {
      for (const Oid member_oid : {writer_oid_, GetOuterUserId(), GetSessionUserId()}) {
        if (is_member_of_role(member_oid, role_oid) && !can_role_read_table(member_oid, table_))
          return true;
      }
      return false;
    });
  }

  [[nodiscard]] bool is_own_schema(Oid schema_oid) const {
    return std::ranges::all_of(owner_oids_by_schema_.at(schema_oid),
                               [&](Oid oid) { return is_own_role(oid); });
  }

  void check_object(const NamedObject& object, const std::vector<Oid>& path) {
    if (std::ranges::count(path, object.schema_oid) == 0 || is_trusted_role(object.owner_oid))
      return;
    const ObjectAddress address{object.catalog_oid, object.oid, 0};
    shadowing_object_ = {call_postgres([&] {
                           return psprintf("%s %s", getObjectTypeDescription(&address, false),
                                           getObjectIdentity(&address, false));
                         }),
                         object.schema_oid, is_own_schema(object.schema_oid)};
    stop_after_refusal();
  }

  Relation table_;
  const Oid writer_oid_ = GetUserId();
  // Only the names that objects of several owners have.
  absl::flat_hash_map<ObjectName, std::vector<NamedObject>> objects_;
  absl::flat_hash_map<Oid, absl::flat_hash_set<Oid>> owner_oids_by_schema_;
  absl::flat_hash_set<Oid> function_owner_oids_;
  // Each function, with the role and the search_path of its call.
  absl::flat_hash_set<std::tuple<Oid, Oid, std::string>> checked_calls_;
  std::optional<ShadowingObject> shadowing_object_;
};

NameGuard* active_guard = nullptr;

// Otherwise another session could create an object between a check and the lookup of its name.
class FixedCatalogScope {
 public:
  FixedCatalogScope()
      : snapshot_(
            call_postgres([] { return RegisterSnapshot(GetCatalogSnapshot(TypeRelationId)); })) {
    SetupHistoricSnapshot(snapshot_, nullptr);
    call_postgres(InvalidateSystemCaches);
  }
  FixedCatalogScope(const FixedCatalogScope&) = delete;
  ~FixedCatalogScope() {
    TeardownHistoricSnapshot(false);
    UnregisterSnapshot(snapshot_);
  }

 private:
  Snapshot snapshot_;
};

}  // namespace

std::optional<ShadowingObject> run_with_name_guard(Relation table,
                                                   absl::FunctionRef<void()> evaluate) {
  SetTempNamespaceState(InvalidOid, InvalidOid);
  const FixedCatalogScope catalogs;
  NameGuard guard(table);
  active_guard = &guard;
  const absl::Cleanup deactivate = [] { active_guard = nullptr; };
  try {
    run_in_subtransaction(evaluate);
  } catch (const Error&) {
    if (!guard.get_shadowing_object()) throw;
  }
  return guard.get_shadowing_object();
}

// PostgreSQL does not inline such a function, which it would parse without a hook.
bool is_guarded_function(Oid function_oid) {
  return active_guard != nullptr && is_interpreted_function(function_oid);
}

void guard_function_source(Oid function_oid) {
  if (active_guard == nullptr) return;
  call_cpp([&] {
    active_guard->stop_after_refusal();
    active_guard->check_function(function_oid);
  });
}

void guard_analyzed_query(Query* query, const char* source) {
  if (active_guard == nullptr) return;
  call_cpp([&] {
    active_guard->stop_after_refusal();
    if (source != nullptr) active_guard->check_source(source);
    active_guard->check_query(query);
  });
}

}  // namespace mpp

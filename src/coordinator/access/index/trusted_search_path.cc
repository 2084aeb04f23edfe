#include "coordinator/access/index/trusted_search_path.h"

#include <algorithm>
#include <span>

#include "coordinator/catalog/row_visibility.h"
#include "coordinator/query/analysis/user_code_check.h"
#include "coordinator/query/evaluation_error.h"

extern "C" {
#include "access/genam.h"
#include "access/htup_details.h"
#include "catalog/namespace.h"
#include "catalog/pg_cast.h"
#include "catalog/pg_namespace_d.h"
#include "catalog/pg_operator.h"
#include "catalog/pg_proc.h"
#include "catalog/pg_type.h"
#include "utils/acl.h"
#include "utils/builtins.h"
#include "utils/catcache.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
#include "utils/lsyscache.h"
#include "utils/syscache.h"
}

// Except for the members of the class, this file is C-style code.
namespace mpp {
namespace {

enum class Trust : uint8_t {
  // The owner may read all rows, or gets their values through a function of the index anyway.
  kTrusted,
  // The session can use the owner's objects, but cannot change them.
  kForeign,
  kControlled,
};

struct TrustRules {
  [[nodiscard]] bool may_read_table(Oid role_oid) const {
    return has_privs_of_role(role_oid, table->rd_rel->relowner) ||
           (pg_class_aclcheck(table->rd_id, role_oid, ACL_SELECT) == ACLCHECK_OK &&
            (!table->rd_rel->relrowsecurity || has_bypassrls_privilege(role_oid)));
  }

  [[nodiscard]] Trust get_trust(Oid owner_oid) const {
    if (may_read_table(owner_oid)) return Trust::kTrusted;
    // The session may have changed its role, or be in a SECURITY DEFINER function.
    for (const Oid role_oid : {GetUserId(), GetOuterUserId(), GetSessionUserId()}) {
      if (is_member_of_role(role_oid, owner_oid) && !may_read_table(role_oid))
        return Trust::kControlled;
    }
    return list_member_oid(function_owner_oids, owner_oid) ? Trust::kTrusted : Trust::kForeign;
  }

  Relation table;
  // Of the user-defined functions that the index calls.
  const List* function_owner_oids;
};

// Returns whether `function` could take the place of one that the session does not control.
bool may_shadow_function(const FormData_pg_proc& function, const TrustRules& rules) {
  CatCList* list = SearchSysCacheList1(PROCNAMEARGSNSP, NameGetDatum(&function.proname));
  const bool has_name =
      std::ranges::any_of(std::span(list->members, list->n_members), [&](CatCTup* member) {
        const Oid owner_oid = reinterpret_cast<Form_pg_proc>(GETSTRUCT(&member->tuple))->proowner;
        return owner_oid != function.proowner && rules.get_trust(owner_oid) != Trust::kControlled;
      });
  ReleaseCatCacheList(list);
  return has_name;
}

// Returns whether a function of this session may have found the type under another name.
bool may_be_renamed(Oid type_oid) {
  HeapTuple tuple = SearchSysCacheCopy1(TYPEOID, ObjectIdGetDatum(type_oid));
  return tuple != nullptr && (tuple->t_data->t_infomask & HEAP_UPDATED) != 0 &&
         !TransactionIdPrecedes(HeapTupleHeaderGetXmin(tuple->t_data), get_first_call_xmin());
}

// Visits the rows of the objects that initdb did not create. The first column of each index is the
// OID.
template <typename Row>
void visit_user_objects(Oid catalog_oid, Oid index_oid, auto visit) {
  Relation catalog = table_open(catalog_oid, AccessShareLock);
  ScanKeyData key;
  ScanKeyInit(&key, 1, BTGreaterEqualStrategyNumber, F_OIDGE,
              ObjectIdGetDatum(FirstNormalObjectId));
  SysScanDesc scan = systable_beginscan(catalog, index_oid, true, nullptr, 1, &key);
  while (HeapTuple tuple = systable_getnext(scan)) visit(*reinterpret_cast<Row*>(GETSTRUCT(tuple)));
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
}

// No search_path keeps a type's name from being looked up in the temporary schema.
void refuse_temporary_type(const FormData_pg_type& type, Relation table) {
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg("cannot check the indexes of table \"%s\" while temporary type \"%s\" exists",
                 RelationGetRelationName(table), NameStr(type.typname)),
          errdetail("It has the name of another type, and the role may not read all rows."));
}

bool has_user_cast(const List* cast_type_oids, const FormData_pg_type& type) {
  return list_member_oid(cast_type_oids, type.oid) ||
         list_member_oid(cast_type_oids, type.typarray);
}

// A function of the index may have found any of the untrusted `types`.
void refuse_types_with_code(List* types, Relation table) {
  List* cast_type_oids = NIL;
  visit_user_objects<FormData_pg_cast>(CastRelationId, CastOidIndexId, [&](auto& row) {
    cast_type_oids = lappend_oid(lappend_oid(cast_type_oids, row.castsource), row.casttarget);
  });
  foreach_ptr(FormData_pg_type, type, types) {
    if (type->typtype != TYPTYPE_DOMAIN && !has_user_cast(cast_type_oids, *type)) continue;
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("cannot check the indexes of table \"%s\" while untrusted type \"%s\" exists",
                   RelationGetRelationName(table), NameStr(type->typname)),
            errdetail("The type's constraints or casts could receive the values that a function of "
                      "an index reads, and its owner may not read all rows."));
  }
}

List* list_trusted_schemas(const TrustRules& rules) {
  List* schema_oids = fetch_search_path(true);
  const auto remove_schema = [&](Oid oid) { schema_oids = list_delete_oid(schema_oids, oid); };
  const auto is_trusted = [&](Oid owner_oid) {
    return rules.get_trust(owner_oid) == Trust::kTrusted;
  };
  visit_user_objects<FormData_pg_proc>(ProcedureRelationId, ProcedureOidIndexId, [&](auto& row) {
    if (!is_trusted(row.proowner) && may_shadow_function(row, rules))
      remove_schema(row.pronamespace);
  });
  visit_user_objects<FormData_pg_operator>(OperatorRelationId, OperatorOidIndexId, [&](auto& row) {
    if (!is_trusted(row.oprowner)) remove_schema(row.oprnamespace);
  });
  // A domain's constraints and a cast's function receive the values that are converted to a type.
  List* trusted_names = NIL;
  List* foreign_names = NIL;
  List* untrusted_types = NIL;
  visit_user_objects<FormData_pg_type>(TypeRelationId, TypeOidIndexId, [&](auto& row) {
    if (IsTrueArrayType(&row) || isOtherTempNamespace(row.typnamespace)) return;
    const Trust trust = rules.get_trust(row.typowner);
    if (trust != Trust::kTrusted)
      untrusted_types = lappend(untrusted_types, memcpy(palloc(sizeof row), &row, sizeof row));
    if (trust != Trust::kControlled && row.typrelid == InvalidOid) {
      List*& names = trust == Trust::kTrusted ? trusted_names : foreign_names;
      names = lappend(names, makeString(pstrdup(NameStr(row.typname))));
    }
  });
  List* reachable_types = NIL;
  foreach_ptr(FormData_pg_type, type, untrusted_types) {
    const bool is_controlled = rules.get_trust(type->typowner) == Trust::kControlled;
    const String* name = makeString(NameStr(type->typname));
    const bool has_shadowing_name =
        list_member(trusted_names, name) || (is_controlled && list_member(foreign_names, name)) ||
        SearchSysCacheExists2(TYPENAMENSP, NameGetDatum(&type->typname), PG_CATALOG_NAMESPACE);
    if (has_shadowing_name) {
      if (isTempNamespace(type->typnamespace)) refuse_temporary_type(*type, rules.table);
      remove_schema(type->typnamespace);
    }
    if (rules.function_owner_oids != NIL &&
        (is_controlled || has_shadowing_name || may_be_renamed(type->oid))) {
      reachable_types = lappend(reachable_types, type);
    }
  }
  if (reachable_types != NIL) refuse_types_with_code(reachable_types, rules.table);
  return schema_oids;
}

}  // namespace

TrustedSearchPath::TrustedSearchPath(Relation table, const List* function_owner_oids) {
  call_postgres([&] {
    if (can_read_all_rows(RelationGetRelid(table))) return;
    StringInfo path = makeStringInfo();
    foreach_oid(schema_oid, list_trusted_schemas({table, function_owner_oids})) {
      if (isTempNamespace(schema_oid)) continue;
      appendStringInfo(path, "%s, ", quote_identifier(get_namespace_name(schema_oid)));
    }
    // Unless it is listed, the temporary schema comes first.
    appendStringInfoString(path, "pg_temp");
    settings_level_ = NewGUCNestLevel();
    set_config_option("search_path", path->data, PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE, true,
                      0, false);
    // The plans of debug_print_plan and the notices of functions can contain values.
    set_config_option("client_min_messages", "error", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE,
                      true, 0, false);
  });
}

void TrustedSearchPath::hide_values(absl::FunctionRef<void()> evaluate) const {
  try {
    evaluate();
  } catch (const Error& error) {
    if (settings_level_ == 0 || !is_evaluation_error(error)) throw;
    call_postgres([&] {
      ereport(ERROR, errcode(ERRCODE_DATA_EXCEPTION),
              errmsg("the expression of an index failed with SQLSTATE %s for an existing row",
                     error.get_info().sqlstate.c_str()),
              errdetail("The message is omitted, because the role may not read all rows."));
    });
  }
}

TrustedSearchPath::~TrustedSearchPath() {
  // After an error, the abort restores the setting.
  if (settings_level_ > 0 && std::uncaught_exceptions() == 0) AtEOXact_GUC(false, settings_level_);
}

}  // namespace mpp

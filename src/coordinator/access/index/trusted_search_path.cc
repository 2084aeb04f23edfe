#include "coordinator/access/index/trusted_search_path.h"

#include <algorithm>
#include <span>

#include "coordinator/catalog/row_visibility.h"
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

bool may_read_table(Oid role_oid, Relation table) {
  return has_privs_of_role(role_oid, table->rd_rel->relowner) ||
         (pg_class_aclcheck(table->rd_id, role_oid, ACL_SELECT) == ACLCHECK_OK &&
          (!table->rd_rel->relrowsecurity || has_bypassrls_privilege(role_oid)));
}

// Returns whether the session controls the objects of `owner_oid`, who may not read the table. It
// may have changed its role, or be in a SECURITY DEFINER function.
bool is_untrusted_owner(Oid owner_oid, Relation table) {
  for (const Oid role_oid : {GetUserId(), GetOuterUserId(), GetSessionUserId()}) {
    if (is_member_of_role(role_oid, owner_oid) && !may_read_table(role_oid, table))
      return !may_read_table(owner_oid, table);
  }
  return false;
}

bool has_name_of_trusted_function(const FormData_pg_proc& function, Relation table) {
  CatCList* list = SearchSysCacheList1(PROCNAMEARGSNSP, NameGetDatum(&function.proname));
  const bool has_name =
      std::ranges::any_of(std::span(list->members, list->n_members), [&](CatCTup* member) {
        return !is_untrusted_owner(
            reinterpret_cast<Form_pg_proc>(GETSTRUCT(&member->tuple))->proowner, table);
      });
  ReleaseCatCacheList(list);
  return has_name;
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

// An untrusted object that could take the place of a trusted one.
struct ShadowingObject {
  Oid schema_oid;
  // Null for a type, whose code refuse_types_with_code() covers.
  const char* code_name;
};

// The existing keys were computed with the trusted objects. A schema that has one must stay in the
// path, because a name would otherwise resolve differently, and a duplicate could be missed.
List* list_trusted_schemas(Relation table, bool has_user_function) {
  List* schema_oids = fetch_search_path(true);
  List* needed_schema_oids = NIL;
  List* objects = NIL;
  const auto is_untrusted = [&](Oid owner_oid, Oid schema_oid) {
    if (is_untrusted_owner(owner_oid, table)) return true;
    needed_schema_oids = list_append_unique_oid(needed_schema_oids, schema_oid);
    return false;
  };
  const auto add_object = [&](Oid schema_oid, const char* code_name) {
    auto* object = palloc_object(ShadowingObject);
    *object = {schema_oid, code_name};
    objects = lappend(objects, object);
  };
  visit_user_objects<FormData_pg_proc>(ProcedureRelationId, ProcedureOidIndexId, [&](auto& row) {
    if (is_untrusted(row.proowner, row.pronamespace) && has_name_of_trusted_function(row, table))
      add_object(row.pronamespace, psprintf("function \"%s\"", NameStr(row.proname)));
  });
  visit_user_objects<FormData_pg_operator>(OperatorRelationId, OperatorOidIndexId, [&](auto& row) {
    if (is_untrusted(row.oprowner, row.oprnamespace))
      add_object(row.oprnamespace, psprintf("operator \"%s\"", NameStr(row.oprname)));
  });
  // A domain's constraints and a cast's function receive the values that are converted to a type.
  List* trusted_names = NIL;
  List* untrusted_types = NIL;
  visit_user_objects<FormData_pg_type>(TypeRelationId, TypeOidIndexId, [&](auto& row) {
    if (IsTrueArrayType(&row) || isOtherTempNamespace(row.typnamespace)) return;
    if (is_untrusted(row.typowner, row.typnamespace)) {
      untrusted_types = lappend(untrusted_types, memcpy(palloc(sizeof row), &row, sizeof row));
    } else if (row.typrelid == InvalidOid) {
      trusted_names = lappend(trusted_names, makeString(pstrdup(NameStr(row.typname))));
    }
  });
  foreach_ptr(FormData_pg_type, type, untrusted_types) {
    if (list_member(trusted_names, makeString(NameStr(type->typname))) ||
        SearchSysCacheExists2(TYPENAMENSP, NameGetDatum(&type->typname), PG_CATALOG_NAMESPACE)) {
      if (has_user_function && isTempNamespace(type->typnamespace))
        refuse_temporary_type(*type, table);
      add_object(type->typnamespace, nullptr);
    }
  }
  if (has_user_function && untrusted_types != NIL) refuse_types_with_code(untrusted_types, table);
  foreach_ptr(ShadowingObject, object, objects) {
    // Functions and operators are never looked up in the temporary schema.
    if (!list_member_oid(schema_oids, object->schema_oid) || isTempNamespace(object->schema_oid))
      continue;
    // Without a user's function, only the support code of an operator class looks up names.
    if (!has_user_function || !list_member_oid(needed_schema_oids, object->schema_oid)) {
      schema_oids = list_delete_oid(schema_oids, object->schema_oid);
    } else if (object->code_name != nullptr) {
      ereport(
          ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg(
              "cannot check the indexes of table \"%s\" while untrusted %s exists in schema \"%s\"",
              RelationGetRelationName(table), object->code_name,
              get_namespace_name(object->schema_oid)),
          errdetail("A function of an index could call it, and its owner may not read all rows."),
          errhint("Move it to a schema of its own, or give it to the table's owner."));
    }
  }
  return schema_oids;
}

}  // namespace

TrustedSearchPath::TrustedSearchPath(Relation table, bool has_user_function) {
  call_postgres([&] {
    if (can_read_all_rows(RelationGetRelid(table))) return;
    StringInfo path = makeStringInfo();
    foreach_oid(schema_oid, list_trusted_schemas(table, has_user_function)) {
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

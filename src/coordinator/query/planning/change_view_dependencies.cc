#include "coordinator/query/planning/change_view_dependencies.h"

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/query/planning/change_expansion.h"
#include "postgres/catalog_rows.h"

extern "C" {
#include "access/xact.h"
#include "catalog/dependency.h"
#include "catalog/pg_rewrite.h"
#include "catalog/pg_type_d.h"
#include "utils/lsyscache.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

// The functions of this namespace throw PostgresError.

// Returns whether `node` has a value of the row type whose stored form depends on the columns.
bool depends_on_row_layout(Node* node, Oid type_oid) {
  switch (nodeTag(node)) {
    case T_Const:
      return as<Const>(node)->consttype == type_oid && !as<Const>(node)->constisnull;
    case T_RowExpr:
    case T_FieldStore:
    case T_ConvertRowtypeExpr:
      return call_postgres([&] { return exprType(node); }) == type_oid;
    default:
      return false;
  }
}

List* list_replaceable_types(Oid rule_oid) {
  const CatalogRows rules(RewriteRelationId, RewriteOidIndexId, Anum_pg_rewrite_oid, rule_oid,
                          SnapshotSelf);
  if (rules.find_first() == nullptr) return NIL;
  const std::string text = rules.read_bytes(rules.find_first(), Anum_pg_rewrite_ev_action);
  void* actions = call_postgres([&] { return stringToNode(text.c_str()); });
  List* type_oids = call_postgres([&] { return list_change_row_types(as_node(actions)); });
  foreach_oid(type_oid, type_oids) {
    if (has_descendant(actions,
                       [&](Node* node, Index) { return depends_on_row_layout(node, type_oid); }))
      type_oids = foreach_delete_current(type_oids, type_oid);
  }
  return type_oids;
}

}  // namespace

void replace_row_type_dependencies(Oid rule_oid) {
  List* type_oids = call_cpp([&] { return list_replaceable_types(rule_oid); });
  foreach_oid(type_oid, type_oids) {
    const ObjectAddress rule{RewriteRelationId, rule_oid, 0};
    const ObjectAddress table{RelationRelationId, get_typ_typrelid(type_oid), 0};
    if (table.objectId == InvalidOid || get_rel_relkind(table.objectId) == RELKIND_COMPOSITE_TYPE)
      continue;
    CommandCounterIncrement();
    if (deleteDependencyRecordsForSpecific(rule.classId, rule_oid, DEPENDENCY_NORMAL,
                                           TypeRelationId, type_oid) > 0)
      recordDependencyOn(&rule, &table, DEPENDENCY_NORMAL);
  }
}

}  // namespace mpp

extern "C" {
// For the update script, which passes the rules that an earlier release has stored.
PG_FUNCTION_INFO_V1(mpp_replace_row_type_dependencies);
Datum mpp_replace_row_type_dependencies(FunctionCallInfo call) {
  mpp::replace_row_type_dependencies(DatumGetObjectId(call->args[0].value));
  PG_RETURN_VOID();
}
}

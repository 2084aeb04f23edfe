#include "coordinator/server_guards/upsert_checks.h"

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/catalog/extension.h"
#include "coordinator/server_guards/server_version.h"

extern "C" {
#include "access/table.h"
#include "catalog/pg_class_d.h"
#include "catalog/pg_collation_d.h"
#include "catalog/pg_proc_d.h"
#include "catalog/pg_type_d.h"
#include "parser/parse_relation.h"
#include "rewrite/rewriteHandler.h"
#include "rewrite/rewriteManip.h"
#include "utils/builtins.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

// The rewriter adds an entry for EXCLUDED with each view that it replaces, and keeps the former
// ones.
Oid find_target_view(const Query& upsert) {
  foreach_node(RangeTblEntry, entry, upsert.rtable) {
    if (entry->rtekind == RTE_RELATION && entry->relkind == RELKIND_COMPOSITE_TYPE)
      return foreach_current_index(entry) + 1 == upsert.onConflict->exclRelIndex ? InvalidOid
                                                                                 : entry->relid;
  }
  return InvalidOid;
}

// Returns a rewritten INSERT into the view, as if an enclosing view had WITH CASCADED CHECK OPTION.
// Its checks include the condition of each view, from the innermost on.
Query* rewrite_checked_insert(Oid view_oid) {
  Relation view = table_open(view_oid, RowExclusiveLock);
  ParseState* parser = make_parsestate(nullptr);
  addRangeTableEntryForRelation(parser, view, RowExclusiveLock, nullptr, false, false);
  table_close(view, NoLock);
  WithCheckOption* cascade = makeNode(WithCheckOption);
  cascade->kind = WCO_VIEW_CHECK;
  cascade->cascaded = true;
  Query* insert = makeNode(Query);
  insert->commandType = CMD_INSERT;
  insert->canSetTag = true;
  insert->rtable = parser->p_rtable;
  insert->rteperminfos = parser->p_rteperminfos;
  insert->resultRelation = 1;
  insert->jointree = makeFromExpr(NIL, nullptr);
  insert->withCheckOptions = lappend(NIL, cascade);
  // A relation with an INSERT rule refuses ON CONFLICT, so the result is one query.
  return linitial_node(Query, QueryRewrite(insert));
}

CaseWhen* make_branch(Node* condition, Node* result) {
  CaseWhen* branch = makeNode(CaseWhen);
  branch->expr = as<Expr>(condition);
  branch->result = as<Expr>(result);
  return branch;
}

Node* make_boolean_case(List* branches, Node* default_result) {
  CaseExpr* choice = makeNode(CaseExpr);
  choice->casetype = BOOLOID;
  choice->args = branches;
  choice->defresult = as<Expr>(default_result);
  return as_node(choice);
}

// Without the extension's function, the result is false, and the check fails as that of a policy
// does.
Node* make_refusal(const char* view_name) {
  constexpr Oid kArgumentType = TEXTOID;
  const Oid function_oid =
      GetSysCacheOid3(PROCNAMEARGSNSP, Anum_pg_proc_oid, CStringGetDatum("refuse_hidden_row"),
                      PointerGetDatum(buildoidvector(&kArgumentType, 1)),
                      ObjectIdGetDatum(find_extension_schema()));
  if (function_oid == InvalidOid) return makeBoolConst(false, false);
  Const* name = makeConst(TEXTOID, -1, DEFAULT_COLLATION_OID, -1, CStringGetTextDatum(view_name),
                          false, false);
  return as_node(makeFuncExpr(function_oid, BOOLOID, lappend(NIL, name), InvalidOid,
                              DEFAULT_COLLATION_OID, COERCE_EXPLICIT_CALL));
}

// Returns whether a check has a subquery.
bool add_view_checks(Query& upsert, Oid view_oid) {
  const Query* insert = rewrite_checked_insert(view_oid);
  bool has_subquery = false;
  foreach_node(WithCheckOption, check, insert->withCheckOptions) {
    if (check->kind != WCO_VIEW_CHECK || check->qual == nullptr) continue;
    ChangeVarNodes(check->qual, insert->resultRelation, upsert.resultRelation, 0);
    has_subquery |= checkExprHasSubLink(check->qual);
    check->kind = WCO_RLS_CONFLICT_CHECK;
    check->qual =
        make_boolean_case(lappend(NIL, make_branch(check->qual, makeBoolConst(true, false))),
                          make_refusal(check->relname));
    upsert.withCheckOptions = lappend(upsert.withCheckOptions, check);
  }
  upsert.hasSubLinks |= has_subquery;
  return has_subquery;
}

// PostgreSQL 18.6 runs the checks only after the condition has passed, so that passes for a hidden
// row.
void evaluate_checks_before_condition(Query& upsert) {
  Node*& condition = upsert.onConflict->onConflictWhere;
  if (condition == nullptr) return;
  List* branches = NIL;
  foreach_node(WithCheckOption, check, upsert.withCheckOptions) {
    if (check->kind != WCO_RLS_CONFLICT_CHECK) continue;
    BooleanTest* is_hidden = makeNode(BooleanTest);
    is_hidden->arg = as<Expr>(copy_node(check->qual));
    is_hidden->booltesttype = IS_NOT_TRUE;
    branches = lappend(branches, make_branch(as_node(is_hidden), makeBoolConst(true, false)));
  }
  if (branches != NIL) condition = make_boolean_case(branches, condition);
}

// Returns whether a new check has a subquery.
bool add_upsert_checks(Query* query) {
  bool has_subquery = false;
  foreach_node(CommonTableExpr, cte, query->cteList) has_subquery |=
      add_upsert_checks(as<Query>(cte->ctequery));
  if (query->onConflict == nullptr || query->onConflict->action != ONCONFLICT_UPDATE)
    return has_subquery;
  if (const Oid view_oid = find_target_view(*query))
    has_subquery |= add_view_checks(*query, view_oid);
  evaluate_checks_before_condition(*query);
  return has_subquery;
}

}  // namespace

PlannedStmt* plan_with_upsert_checks(PlannerCall call, PlannerStage next_stage) {
  const bool has_subquery = is_server_before_18_7() && add_upsert_checks(call.query);
  PlannedStmt* plan = next_stage(call);
  // The subquery may have the policies of the current role.
  plan->dependsOnRole |= has_subquery;
  return plan;
}

}  // namespace mpp

extern "C" {
PG_FUNCTION_INFO_V1(mpp_refuse_hidden_row);
Datum mpp_refuse_hidden_row(FunctionCallInfo call) {
  ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
          errmsg("conflicting row is not visible through view \"%s\"",
                 TextDatumGetCString(call->args[0].value)));
}
}

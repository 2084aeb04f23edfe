#include "coordinator/query/planning/view_expansion.h"

#include "coordinator/derived_catalog/derived_lookup.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/sysattr.h"
#include "access/table.h"
#include "parser/parse_relation.h"
#include "parser/parsetree.h"
#include "rewrite/prs2lock.h"
#include "rewrite/rewriteHandler.h"
#include "utils/acl.h"
#include "utils/rel.h"
}

// This file is C-style code: no frame holds an object with a destructor.
namespace mpp {
namespace {

// PostgreSQL refuses writes and row locks, and the scan of a view that is not populated. The lock
// mode proves no row lock: FOR UPDATE also gives it to the entries whose rows it does not lock.
bool needs_expansion(Query& query, const RangeTblEntry& entry, int index) {
  return entry.rtekind == RTE_RELATION && entry.relkind == RELKIND_MATVIEW &&
         index != query.resultRelation && get_parse_rowmark(&query, index) == nullptr &&
         call_cpp([&] {
           return is_derived_table(entry.relid) &&
                  RelationIsPopulated(OpenRelation(entry.relid).get());
         });
}

void expand_entry(RangeTblEntry& entry, Relation view, ViewDependencies& dependencies) {
  // The relcache has made the view's owner the checkAsUser of the rule's tables.
  Query* definition = copy_node(linitial_node(Query, view->rd_rules->rules[0]->actions));
  AcquireRewriteLocks(definition, true, false);
  definition = linitial_node(Query, QueryRewrite(definition));
  dependencies.relation_oids = lappend_oid(dependencies.relation_oids, entry.relid);
  foreach_node(RTEPermissionInfo, source, definition->rteperminfos) {
    dependencies.relation_oids = lappend_oid(dependencies.relation_oids, source->relid);
  }
  // The entry keeps its relid, lock mode and permissions, which the executor checks.
  entry.rtekind = RTE_SUBQUERY;
  entry.relkind = RELKIND_VIEW;
  entry.subquery = definition;
  entry.inh = false;
  // As with stored rows, another role's functions must not see the rows that the view omits.
  entry.security_barrier = !has_privs_of_role(GetUserId(), view->rd_rel->relowner);
}

bool reads_system_column(const Query& query, RangeTblEntry& entry) {
  if (entry.perminfoindex == 0) return false;
  const int first_member =
      bms_next_member(getRTEPermissionInfo(query.rteperminfos, &entry)->selectedCols, -1);
  return first_member >= 0 && first_member + FirstLowInvalidHeapAttributeNumber < 0;
}

void expand_if_incremental(Query& query, RangeTblEntry& entry, int index,
                           ViewDependencies& dependencies) {
  if (!needs_expansion(query, entry, index)) return;
  Relation view = table_open(entry.relid, AccessShareLock);
  if (entry.tablesample != nullptr || reads_system_column(query, entry)) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("incremental view \"%s\" has no row versions", RelationGetRelationName(view)),
            errdetail("It supports neither system columns, TABLESAMPLE nor change scans."));
  }
  expand_entry(entry, view, dependencies);
  table_close(view, NoLock);
}

bool expand_views(Node* node, void* context) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker_impl(node, expand_views, context);
  auto* query = as<Query>(node);
  foreach_node(RangeTblEntry, entry, query->rtable) expand_if_incremental(
      *query, *entry, foreach_current_index(entry) + 1, *as<ViewDependencies>(context));
  return query_tree_walker_impl(query, expand_views, context, 0);
}

}  // namespace

ViewDependencies expand_incremental_views(Query* statement) {
  ViewDependencies dependencies;
  expand_views(as_node(statement), &dependencies);
  return dependencies;
}

void refuse_unexpanded_view(Query& query, int index) {
  const RangeTblEntry& entry = *rt_fetch(index, query.rtable);
  if (!needs_expansion(query, entry, index)) return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("incremental view \"%s\" cannot be read by this inlined function",
                 entry.eref->aliasname));
}

PlannedStmt* plan_with_expanded_views(PlannerCall call, PlannerStage next_stage) {
  const ViewDependencies views = expand_incremental_views(call.query);
  PlannedStmt* plan = next_stage(call);
  plan->relationOids = list_concat(plan->relationOids, views.relation_oids);
  plan->dependsOnRole |= views.relation_oids != NIL;
  return plan;
}

}  // namespace mpp

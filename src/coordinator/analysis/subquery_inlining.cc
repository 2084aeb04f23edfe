#include "coordinator/analysis/subquery_inlining.h"

extern "C" {
#include "catalog/pg_class_d.h"
#include "catalog/pg_rewrite_d.h"
#include "miscadmin.h"
#include "optimizer/clauses.h"
#include "optimizer/optimizer.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteManip.h"
#include "rewrite/rewriteSupport.h"
#include "storage/lmgr.h"
#include "utils/builtins.h"
#include "utils/syscache.h"
}

// This file is C-style code: no frame holds an object with a destructor.
namespace mpp {
namespace {

// One query level.
struct InliningScope {
  const InliningScope* parent = nullptr;
  const List* ctes = NIL;
  // The enclosing views. CREATE OR REPLACE VIEW can form a cycle.
  const List* view_oids = NIL;
  LOCKMODE view_lock_mode = NoLock;
};

Query* inline_level(const Query* original, InliningScope scope);

// Applies `rewrite` to each clause that can read the FROM items.
template <typename Rewrite>
void rewrite_clauses(Query* query, Rewrite rewrite) {
  query->targetList = as<List>(rewrite(as_node(query->targetList)));
  query->jointree = as<FromExpr>(rewrite(as_node(query->jointree)));
  query->havingQual = rewrite(query->havingQual);
  foreach_node(RangeTblEntry, entry, query->rtable) entry->groupexprs =
      as<List>(rewrite(as_node(entry->groupexprs)));
}

bool is_aggregation(const Query& query) {
  return query.hasAggs || query.groupClause != NIL || query.groupingSets != NIL ||
         query.havingQual != nullptr;
}

// Returns whether `query` has only a target list, FROM, WHERE, an aggregation and ORDER BY.
bool has_plain_clauses(const Query& query) {
  return query.commandType == CMD_SELECT && query.setOperations == nullptr &&
         query.jointree->fromlist != NIL && !query.hasSubLinks && !query.hasWindowFuncs &&
         !query.hasTargetSRFs && query.distinctClause == NIL && query.limitCount == nullptr &&
         query.limitOffset == nullptr && query.rowMarks == NIL && !query.hasRecursive;
}

// Returns the inlined query of a plain view, a CTE or a subquery, and else null.
Query* inline_entry_query(const RangeTblEntry& entry, const InliningScope& scope) {
  InliningScope inner{&scope, NIL, scope.view_oids, scope.view_lock_mode};
  if (entry.rtekind == RTE_SUBQUERY && !entry.lateral) return inline_level(entry.subquery, inner);
  if (entry.rtekind == RTE_RELATION && entry.relkind == RELKIND_VIEW &&
      !list_member_oid(scope.view_oids, entry.relid)) {
    if (scope.view_lock_mode != NoLock) LockRelationOid(entry.relid, scope.view_lock_mode);
    inner.view_oids = lappend_oid(list_copy(scope.view_oids), entry.relid);
    return inline_level(read_view_rule(entry.relid), inner);
  }
  if (entry.rtekind != RTE_CTE) return nullptr;
  for (Index level = 0; level < entry.ctelevelsup; ++level) inner.parent = inner.parent->parent;
  foreach_node(CommonTableExpr, cte, inner.parent->ctes) {
    if (strcmp(cte->ctename, entry.ctename) == 0 && !cte->cterecursive)
      return inline_level(castNode(Query, cte->ctequery), inner);
  }
  return nullptr;
}

// Returns whether each column of entry `index` that `query` reads above an outer join is NULL if
// the tables of its `subquery` are.
bool propagates_nulls(Query* query, int index, const Query& subquery) {
  const List* columns = pull_vars_of_level(as_node(query), 0);
  foreach_node(Var, column, columns) {
    if (column->varno != index || column->varnullingrels == nullptr) continue;
    if (column->varattno <= 0) return false;
    Node* value = as_node(get_tle_by_resno(subquery.targetList, column->varattno)->expr);
    if (!contain_var_clause(value) || contain_nonstrict_functions(value)) return false;
  }
  return true;
}

// Moves the range table of `subquery` to `query`, and replaces the columns of entry `index`.
void merge_entry(Query* query, int index, Query* subquery) {
  OffsetVarNodes(as_node(subquery), list_length(query->rtable), 0);
  RangeTblEntry* entry = rt_fetch(index, query->rtable);
  rewrite_clauses(query, [&](Node* clause) {
    return ReplaceVarsFromTargetList(clause, index, 0, entry, subquery->targetList, 0,
                                     REPLACEVARS_REPORT_ERROR, 0, nullptr);
  });
  CombineRangeTables(&query->rtable, &query->rteperminfos, subquery->rtable,
                     subquery->rteperminfos);
  entry->subquery = makeNode(Query);
}

// Returns the replacement of `item`, which is a node of the original join tree. `merged_trees` has,
// for each range table entry, the join tree of its merged query or null.
Node* replace_references(Node* item, void* merged_trees) {
  if (item == nullptr) return nullptr;
  if (!IsA(item, RangeTblRef))
    return expression_tree_mutator_impl(item, replace_references, merged_trees);
  Node* tree = as_node(list_nth(as<List>(merged_trees), as<RangeTblRef>(item)->rtindex - 1));
  return tree != nullptr ? tree : item;
}

// Precondition: `aggregation` is entry 1, the only FROM item of `query`.
void adopt_aggregation(Query* query, Query* aggregation) {
  foreach_node(TargetEntry, target, query->targetList) {
    const auto* column = as<Var>(target->expr);
    target->ressortgroupref =
        IsA(column, Var) && column->varattno > 0
            ? get_tle_by_resno(aggregation->targetList, column->varattno)->ressortgroupref
            : 0;
  }
  merge_entry(query, 1, aggregation);
  query->targetList = list_concat(query->targetList, aggregation->targetList);
  query->havingQual = make_and_qual(aggregation->havingQual, query->jointree->quals);
  query->jointree = aggregation->jointree;
  query->groupClause = aggregation->groupClause;
  query->groupingSets = aggregation->groupingSets;
  query->hasAggs = aggregation->hasAggs;
  query->hasGroupRTE = aggregation->hasGroupRTE;
}

Query* inline_level(const Query* original, InliningScope scope) {
  check_stack_depth();
  CHECK_FOR_INTERRUPTS();
  Query* query = copy_node(original);
  scope.ctes = std::exchange(query->cteList, NIL);
  if (!has_plain_clauses(*query)) return query;
  rewrite_clauses(query,
                  [&](Node* clause) { return flatten_join_alias_vars(nullptr, query, clause); });
  foreach_node(RangeTblEntry, entry, query->rtable) entry->joinaliasvars = NIL;
  const int entry_count = list_length(query->rtable);
  List* merged_trees = NIL;
  for (int index = 1; index <= entry_count; ++index) {
    merged_trees = lappend(merged_trees, nullptr);
    RangeTblEntry* entry = rt_fetch(index, query->rtable);
    Query* subquery = inline_entry_query(*entry, scope);
    if (subquery == nullptr) continue;
    entry->rtekind = RTE_SUBQUERY;
    entry->subquery = subquery;
    if (!has_plain_clauses(*subquery) || !propagates_nulls(query, index, *subquery)) continue;
    if (!is_aggregation(*subquery)) {
      merge_entry(query, index, subquery);
      llast(merged_trees) = subquery->jointree;
    } else if (entry_count == 1 && !is_aggregation(*query)) {
      adopt_aggregation(query, subquery);
      return query;
    }
  }
  query->jointree = as<FromExpr>(replace_references(as_node(query->jointree), merged_trees));
  return query;
}

}  // namespace

Query* read_view_rule(Oid view_oid) {
  HeapTuple rule =
      SearchSysCache2(RULERELNAME, ObjectIdGetDatum(view_oid), CStringGetDatum(ViewSelectRuleName));
  if (rule == nullptr) elog(ERROR, "cache lookup failed for the rule of view %u", view_oid);
  const char* actions =
      TextDatumGetCString(SysCacheGetAttrNotNull(RULERELNAME, rule, Anum_pg_rewrite_ev_action));
  ReleaseSysCache(rule);
  return linitial_node(Query, as<List>(stringToNode(actions)));
}

Query* inline_subqueries(const Query* query, LOCKMODE view_lock_mode) {
  return inline_level(query, {.view_lock_mode = view_lock_mode});
}

}  // namespace mpp

#include "coordinator/query/planning/query_splitter.h"

#include "coordinator/analysis/setting_changes.h"
#include "coordinator/query/binder/aggregate_expansion.h"
#include "coordinator/query/binder/binder.h"
#include "coordinator/query/binder/function_shippability.h"
#include "coordinator/query/binder/volatile_filters.h"
#include "coordinator/query/planning/scan_reduction.h"

extern "C" {
#include "optimizer/clauses.h"
#include "optimizer/optimizer.h"
#include "optimizer/tlist.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteManip.h"
}

namespace mpp {
namespace {

// The last step of a SELECT that its lower part, which the engine runs, performs.
enum class SplitPoint { kLimit, kAggregation, kJoin };

// In the upper part, the lower part is range table entry 1 and the grouping expressions follow.
constexpr int kLowerIndex = 1;
constexpr int kUpperGroupIndex = 2;

struct ColumnExtraction {
  SplitPoint point;
  // Index of the grouping expressions that move to the upper part, or 0.
  int group_index;
  Index depth;
  List* lower_targets;
};

Query* copy_shallow(const Query* query) {
  Query* copy = makeNode(Query);
  *copy = *query;
  return copy;
}

bool is_aggregated(const Query& query) {
  return query.hasAggs || query.groupClause != NIL || query.groupingSets != NIL ||
         query.havingQual != nullptr;
}

// Returns whether `query` may read a setting that the statement changes after the query's first
// row.
bool reads_changed_setting(Query* query, SplitResult& result) {
  const bool has_one_row = query->hasAggs && query->groupClause == NIL && !query->hasTargetSRFs;
  if (has_one_row || !reads_any_setting(query, result.changed_settings)) {
    return false;
  }
  if (result.fallback_reason == nullptr)
    result.fallback_reason = "a statement that changes a setting";
  return true;
}

bool is_computed_by_lower_part(Node* node, const ColumnExtraction& extraction) {
  if (IsA(node, Var)) return as<Var>(node)->varlevelsup == extraction.depth;
  if (extraction.point == SplitPoint::kJoin) return false;
  if (IsA(node, Aggref)) return as<Aggref>(node)->agglevelsup == extraction.depth;
  if (IsA(node, GroupingFunc)) return as<GroupingFunc>(node)->agglevelsup == extraction.depth;
  return IsA(node, WindowFunc) && extraction.point == SplitPoint::kLimit && extraction.depth == 0;
}

// Moves the values that the lower part computes to its target list, and refers to them instead.
Node* extract_columns(Node* node, void* context) {
  auto& extraction = *as<ColumnExtraction>(context);
  if (node == nullptr) return nullptr;
  if (IsA(node, Query)) {
    ++extraction.depth;
    Query* query = query_tree_mutator_impl(as<Query>(node), extract_columns, context, 0);
    --extraction.depth;
    return as_node(query);
  }
  if (!is_computed_by_lower_part(node, extraction)) {
    return expression_tree_mutator_impl(node, extract_columns, context);
  }
  Node* value = copy_node(node);
  if (auto* column = as<Var>(value); IsA(value, Var) && column->varno == extraction.group_index) {
    column->varnosyn = column->varno = kUpperGroupIndex;
    if (column->varnullingrels != nullptr) {
      column->varnullingrels = bms_make_singleton(kUpperGroupIndex);
    }
    return value;
  }
  const auto depth = static_cast<int>(extraction.depth);
  if (depth > 0) IncrementVarSublevelsUp(value, -depth, depth);
  TargetEntry* target = tlist_member(as<Expr>(value), extraction.lower_targets);
  if (target == nullptr || is_volatile_expression(value)) {
    const auto number = static_cast<AttrNumber>(list_length(extraction.lower_targets) + 1);
    target = makeTargetEntry(as<Expr>(value), number, psprintf("column%d", number), false);
    extraction.lower_targets = lappend(extraction.lower_targets, target);
  }
  Var* column = makeVarFromTargetEntry(kLowerIndex, target);
  column->varlevelsup = extraction.depth;
  return as_node(column);
}

// Returns a copy of `query` without the steps after `point`, and without a target list.
Query* make_lower_part(const Query& query, SplitPoint point) {
  Query* lower = copy_shallow(&query);
  lower->jointree = makeFromExpr(query.jointree->fromlist, query.jointree->quals);
  lower->targetList = NIL;
  lower->hasTargetSRFs = false;
  foreach_node(RangeTblEntry, entry, query.rtable) {
    lower->hasTargetSRFs |=
        point != SplitPoint::kJoin && expression_returns_set(as_node(entry->groupexprs));
  }
  if (point == SplitPoint::kLimit) return lower;
  lower->hasWindowFuncs = lower->hasDistinctOn = false;
  lower->windowClause = lower->distinctClause = lower->sortClause = NIL;
  lower->limitCount = lower->limitOffset = nullptr;
  if (point == SplitPoint::kAggregation) return lower;
  lower->hasAggs = false;
  lower->groupClause = lower->groupingSets = NIL;
  lower->havingQual = nullptr;
  return lower;
}

// Returns a copy of `query` with only the steps after `point`, and without a range table.
Query* make_upper_part(const Query& query, SplitPoint point) {
  Query* upper = copy_shallow(&query);
  upper->cteList = upper->rtable = upper->rteperminfos = NIL;
  upper->hasRecursive = false;
  upper->jointree = nullptr;
  if (point == SplitPoint::kJoin) return upper;
  upper->hasAggs = upper->hasGroupRTE = false;
  upper->groupClause = upper->groupingSets = NIL;
  upper->havingQual = nullptr;
  if (point == SplitPoint::kAggregation) return upper;
  upper->hasWindowFuncs = false;
  upper->windowClause = upper->sortClause = NIL;
  upper->limitCount = upper->limitOffset = nullptr;
  return upper;
}

Node* make_conjunction(List* conjuncts) {
  return conjuncts == NIL ? nullptr : as_node(make_ands_explicit(list_copy(conjuncts)));
}

// Leaves in `*predicate`, a clause of `lower`, the conjuncts that the engine can evaluate. Returns
// the others.
List* remove_unsupported_conjuncts(Query* lower, Node** predicate, SplitResult& result) {
  if (*predicate == nullptr || can_distribute(lower, &result.fallback_reason)) return NIL;
  List* conjuncts = make_ands_implicit(as<Expr>(*predicate));
  *predicate = nullptr;
  if (!can_distribute(lower, &result.fallback_reason)) return conjuncts;
  List* supported = NIL;
  List* unsupported = NIL;
  foreach_ptr(Node, conjunct, conjuncts) {
    *predicate = conjunct;
    List*& list = can_distribute(lower, &result.fallback_reason) ? supported : unsupported;
    list = lappend(list, conjunct);
  }
  *predicate = make_conjunction(supported);
  return unsupported;
}

// Returns whether the result of `upper` is the same without the duplicates among its input rows.
bool ignores_duplicates(Query* upper) {
  constexpr std::string_view kIdempotentAggregates[] = {"min",     "max",    "bool_and", "bool_or",
                                                        "bit_and", "bit_or", "every"};
  const bool merges_rows =
      is_aggregated(*upper) ||
      (upper->distinctClause != NIL && !upper->hasDistinctOn && !upper->hasWindowFuncs);
  return merges_rows && !is_volatile_expression(upper) && !call_cpp([&] {
           return has_descendant(upper, [&](Node* node, Index) {
             const auto* aggregate = as<Aggref>(node);
             return IsA(node, Aggref) && aggregate->aggdistinct == NIL &&
                    !contains(kIdempotentAggregates, get_builtin_name(aggregate->aggfnoid));
           });
         });
}

// Throws PostgresError.
bool has_movable_volatile_filter(Query* query) {
  return (query->jointree != nullptr &&
          has_volatile_input_filter(query, as_node(query->jointree))) ||
         analyze_expression(query->mergeJoinCondition).is_volatile();
}

// Adds the subqueries and CTEs of `query` to `result.filtered_subqueries` where necessary.
void mark_filtered_subqueries(Query* query, SplitResult& result) {
  const auto mark_subquery = [&](Query* subquery) {
    if (subquery == nullptr) return;
    // One placeholder among the branches of a set operation would keep the filters from all.
    if (query->setOperations != nullptr && subquery->sortClause == NIL
            ? accepts_volatile_filter(*subquery)
            : call_cpp([&] { return may_absorb_volatile_filter(subquery); })) {
      result.filtered_subqueries = lappend(result.filtered_subqueries, subquery);
    }
  };
  const auto has_filter = [](Node* node, Index) {
    return IsA(node, Query) && has_movable_volatile_filter(as<Query>(node));
  };
  bool is_filtered = list_member_ptr(result.filtered_subqueries, query) ||
                     call_cpp([&] { return has_movable_volatile_filter(query); });
  // The filter of a LATERAL subquery can read the other entries.
  foreach_node(RangeTblEntry, entry, query->rtable) {
    is_filtered |=
        entry->lateral && call_cpp([&] { return has_descendant(entry->subquery, has_filter); });
  }
  foreach_node(RangeTblEntry, entry, query->rtable) {
    if (is_filtered) mark_subquery(entry->subquery);
  }
  // Any subquery can read a CTE.
  foreach_node(CommonTableExpr, cte, query->cteList) {
    const bool may_be_inlined =
        cte->ctematerialized == CTEMaterializeNever ||
        (cte->ctematerialized == CTEMaterializeDefault && cte->cterefcount == 1);
    if (may_be_inlined &&
        (is_filtered || call_cpp([&] { return has_descendant(query, has_filter); }))) {
      mark_subquery(as<Query>(cte->ctequery));
    }
  }
}

bool try_split(Query* query, SplitPoint point, SplitResult& result) {
  if (is_degenerate_grouping(*query) || (query->hasRecursive && can_stop_early(*query))) {
    return false;
  }
  // The upper part would evaluate such a filter for each joined row.
  if (call_cpp([&] { return has_movable_volatile_filter(query); })) return false;
  // PostgreSQL also evaluates the select list for the rows that OFFSET skips.
  if (point == SplitPoint::kLimit && query->limitOffset != nullptr &&
      call_cpp([&] { return find_side_effect(as_node(query->targetList)); }) != nullptr) {
    return false;
  }
  Query* lower = make_lower_part(*query, point);
  if (reads_changed_setting(point == SplitPoint::kJoin ? lower : query, result)) return false;
  Query* upper = make_upper_part(*query, point);
  List* upper_filters = NIL;
  if (point != SplitPoint::kLimit) {
    Node** predicate = point == SplitPoint::kJoin ? &lower->jointree->quals : &lower->havingQual;
    upper_filters = remove_unsupported_conjuncts(lower, predicate, result);
    lower->hasAggs = point == SplitPoint::kAggregation;
  }

  ColumnExtraction extraction{point};
  RangeTblEntry* group_entry = nullptr;
  foreach_node(RangeTblEntry, entry, query->rtable) {
    if (entry->rtekind != RTE_GROUP || point != SplitPoint::kJoin) continue;
    group_entry = copy_node(entry);
    group_entry->groupexprs = as<List>(extract_columns(as_node(entry->groupexprs), &extraction));
    extraction.group_index = foreach_current_index(entry) + 1;
  }
  upper->targetList = NIL;
  List* key_targets = NIL;
  List* targets = call_cpp([&] { return resolve_grouping_targets(*query); });
  foreach_node(TargetEntry, target, targets) {
    if (target->ressortgroupref != 0 &&
        (point == SplitPoint::kLimit ||
         get_sortgroupref_clause_noerr(target->ressortgroupref, lower->groupClause) != nullptr)) {
      // The upper part evaluates the expression again, which a volatile one would show.
      if (is_volatile_expression(target)) return false;
      key_targets = lappend(key_targets, flatCopyTargetEntry(target));
      llast_node(TargetEntry, key_targets)->resjunk = true;
    }
    if (point == SplitPoint::kLimit && target->resjunk) continue;
    upper->targetList = lappend(upper->targetList, extract_columns(as_node(target), &extraction));
  }
  upper->havingQual = extract_columns(upper->havingQual, &extraction);
  Node* upper_predicate = extract_columns(make_conjunction(upper_filters), &extraction);
  lower->targetList = list_concat(extraction.lower_targets, key_targets);
  foreach_node(TargetEntry, target, lower->targetList) {
    target->resno = static_cast<AttrNumber>(foreach_current_index(target) + 1);
  }

  upper->jointree = makeFromExpr(lappend(NIL, make_table_reference(kLowerIndex)), upper_predicate);
  if (group_entry != nullptr) upper->rtable = lappend(NIL, group_entry);
  const bool uses_cte = call_cpp([&] {
    return has_descendant(upper, [](Node* node, Index depth) {
      return IsA(node, RangeTblEntry) && as<RangeTblEntry>(node)->rtekind == RTE_CTE &&
             as<RangeTblEntry>(node)->ctelevelsup + 1 == depth;
    });
  });
  if (point == SplitPoint::kJoin && ignores_duplicates(upper)) allow_deduplication(*lower);
  DistributedSubplan* subplan = uses_cte ? nullptr : try_distribute(lower, &result.fallback_reason);
  if (subplan == nullptr) return false;
  result.subplans = lappend(result.subplans, subplan);
  upper->rtable =
      lcons(make_subquery_entry(make_placeholder_query(*subplan), "distributed"), upper->rtable);
  *query = *upper;
  return true;
}

// Returns whether PostgreSQL would merge `query` into its parent as a scan of one table. The table
// scan then also gets the filters of the parent.
bool is_plain_scan(const Query& query) {
  return !is_aggregated(query) && !query.hasWindowFuncs && !query.hasSubLinks &&
         query.distinctClause == NIL && query.sortClause == NIL && query.limitCount == nullptr &&
         list_length(query.rtable) == 1 && !call_cpp([&] { return is_change_query(query); }) &&
         linitial_node(RangeTblEntry, query.rtable)->rtekind != RTE_CTE;
}

// The rewriter may have copied a reference, so even a CTE that is used once can have several.
void replace_references(Query* query, const CommonTableExpr& cte) {
  call_cpp([&] {
    visit_descendants(query, [&](Node* node, Index depth) {
      auto* entry = as<RangeTblEntry>(node);
      if (!IsA(node, RangeTblEntry) || entry->rtekind != RTE_CTE ||
          entry->ctelevelsup + 1 != depth || std::string_view(entry->ctename) != cte.ctename) {
        return;
      }
      Query* subquery = call_postgres([&] {
        Node* copy = copy_node(cte.ctequery);
        IncrementVarSublevelsUp(copy, static_cast<int>(depth) - 1, 1);
        return as<Query>(copy);
      });
      *entry = {.type = T_RangeTblEntry,
                .alias = entry->alias,
                .eref = entry->eref,
                .rtekind = RTE_SUBQUERY,
                .subquery = subquery,
                .inFromCl = true};
    });
  });
}

// Inlines the CTEs that PostgreSQL would inline, so that the subqueries that use them have no outer
// reference.
void inline_ctes(Query* query) {
  if (query->hasRecursive) return;
  for (int position = list_length(query->cteList) - 1; position >= 0; --position) {
    const auto* cte = list_nth_node(CommonTableExpr, query->cteList, position);
    if (cte->cterefcount == 1 && cte->ctematerialized != CTEMaterializeAlways &&
        as<Query>(cte->ctequery)->commandType == CMD_SELECT &&
        !is_volatile_expression(cte->ctequery) &&
        !call_cpp([&] { return has_locking_clause(cte->ctequery); })) {
      query->cteList = list_delete_nth_cell(query->cteList, position);
      replace_references(query, *cte);
    }
  }
}

bool has_side_effect_in_filter(const Query& query) {
  return query.jointree != nullptr && query.jointree->quals != nullptr &&
         call_cpp([&] { return find_side_effect(query.jointree->quals); }) != nullptr;
}

// Returns whether the lower part of `query` would only read one subquery.
bool reads_only_subquery(const Query& query) {
  const List* items = query.jointree->fromlist;
  return !query.hasSubLinks && list_length(items) == 1 && IsA(linitial(items), RangeTblRef) &&
         rt_fetch(linitial_node(RangeTblRef, items)->rtindex, query.rtable)->rtekind ==
             RTE_SUBQUERY;
}

// So that the subquery at range table entry `index` evaluates no more than it would in a PostgreSQL
// plan, its select list stays above the placeholder if PostgreSQL would merge it into `parent`, or
// would apply a filter to its sorted groups that the engine cannot evaluate.
void prepare_from_subquery(Query* parent, int index, SplitResult& result) {
  auto* entry = list_nth_node(RangeTblEntry, parent->rtable, index - 1);
  Query* query = entry->subquery;
  if (entry->rtekind != RTE_SUBQUERY || query == result.insert_source || is_plain_scan(*query) ||
      query->rowMarks != NIL || parent->setOperations != nullptr ||
      list_member_ptr(result.filtered_subqueries, query) || !reads_distributed_table(query) ||
      call_cpp([&] { return has_outer_reference(query); })) {
    return;
  }
  if (!is_aggregated(*query) && !query->hasWindowFuncs && query->setOperations == nullptr &&
      query->distinctClause == NIL && query->sortClause == NIL && query->limitCount == nullptr) {
    if (contain_leaked_vars(as_node(get_tlist_exprs(query->targetList, false)))) {
      try_split(query, SplitPoint::kJoin, result);
    }
  } else if (is_aggregated(*query) && !query->hasWindowFuncs && query->distinctClause == NIL &&
             query->limitCount == nullptr && has_side_effect_in_filter(*parent)) {
    try_split(query, SplitPoint::kAggregation, result);
  }
}

void split_query(Query* query, bool is_self_contained, SplitResult& result);

bool split_subqueries(Node* node, void* context) {
  if (node == nullptr) return false;
  if (!IsA(node, Query)) return expression_tree_walker_impl(node, split_subqueries, context);
  auto* query = as<Query>(node);
  auto& result = *as<SplitResult>(context);
  if (!reads_distributed_table(query)) return false;
  const bool is_filtered = list_member_ptr(result.filtered_subqueries, query);
  const bool is_self_contained = (!is_plain_scan(*query) || query == result.insert_source) &&
                                 query->commandType == CMD_SELECT &&
                                 (!is_filtered || is_aggregated(*query)) &&
                                 !call_cpp([&] { return has_outer_reference(query); });
  DistributedSubplan* subplan =
      is_self_contained && !is_filtered && !reads_changed_setting(query, result)
          ? try_distribute(copy_shallow(query), &result.fallback_reason)
          : nullptr;
  if (subplan == nullptr) {
    split_query(query, is_self_contained, result);
    return false;
  }
  result.subplans = lappend(result.subplans, subplan);
  *query = *make_placeholder_query(*subplan);
  return false;
}

void split_query(Query* query, bool is_self_contained, SplitResult& result) {
  check_stack_depth();
  if (is_self_contained && query->setOperations == nullptr && query->rowMarks == NIL &&
      !query->hasModifyingCTE &&
      !(has_side_effect_in_filter(*query) && reads_only_subquery(*query))) {
    // The sort of a filtered subquery follows the filter.
    const bool has_late_steps =
        (query->sortClause != NIL || query->limitCount != nullptr || query->hasWindowFuncs) &&
        !list_member_ptr(result.filtered_subqueries, query);
    const bool is_split =
        (has_late_steps && !query->hasTargetSRFs && query->distinctClause == NIL &&
         try_split(query, SplitPoint::kLimit, result)) ||
        (is_aggregated(*query) && try_split(query, SplitPoint::kAggregation, result));
    if (!is_split) try_split(query, SplitPoint::kJoin, result);
  }
  inline_ctes(query);
  mark_filtered_subqueries(query, result);
  for (int index = 1; index <= list_length(query->rtable); ++index) {
    prepare_from_subquery(query, index, result);
  }
  query_tree_walker_impl(query, split_subqueries, &result, QTW_IGNORE_JOINALIASES);
}

}  // namespace

void split_statement(Query* statement, SplitResult& result) {
  if (statement->commandType == CMD_INSERT && list_length(statement->rtable) == 2) {
    result.insert_source = lsecond_node(RangeTblEntry, statement->rtable)->subquery;
  }
  if (!reads_changed_setting(statement, result)) result.subplans = add_scan_reductions(statement);
  split_query(statement, statement->commandType == CMD_SELECT, result);
}

}  // namespace mpp

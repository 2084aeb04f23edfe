#include "coordinator/query/planning/subplan_pushdown.h"

#include "coordinator/analysis/setting_changes.h"
#include "coordinator/query/binder/bound_query.h"
#include "coordinator/query/binder/constant_folder.h"
#include "coordinator/query/planning/distributed_subplan.h"
#include "coordinator/query/scan_plan.h"

extern "C" {
#include "access/sysattr.h"
#include "optimizer/optimizer.h"
#include "optimizer/restrictinfo.h"
#include "parser/parsetree.h"
#include "rewrite/rewriteManip.h"
}

namespace mpp {
namespace {

// Lists of conjuncts over range table entry 1.
struct SubplanFilters {
  List* engine_filters = NIL;
  // See kRepetitionFiltersField.
  List* repetition_filters = NIL;
};

// Returns the relation of the enclosing query if `root` plans a subquery in its FROM, else null.
RelOptInfo* find_subquery_relation(const PlannerInfo* root) {
  const PlannerInfo* parent = root->parent_root;
  if (parent == nullptr || parent->parse->setOperations != nullptr) return nullptr;
  for (RelOptInfo* relation : std::span(parent->simple_rel_array, parent->simple_rel_array_size)) {
    if (relation != nullptr && relation->subroot == root) return relation;
  }
  return nullptr;
}

bool is_movable_filter(Node* filter) {
  return !is_volatile_expression(filter) && !call_cpp([&] {
    return has_descendant(filter, [](Node* node, Index) {
      return IsA(node, Var) ? as<Var>(node)->varattno <= 0 : !is_scalar_operation(node);
    });
  });
}

// With an executor parameter, the engine would have to run once for each outer row. A stable
// function of a column would run twice for each row.
bool is_costly_in_engine(Node* filter) {
  return call_cpp([&] {
    return has_descendant(filter, [](Node* node, Index) {
      return IsA(node, Param) ? as<Param>(node)->paramkind != PARAM_EXTERN
                              : calls_mutable_user_function(node) && !is_foldable(node);
    });
  });
}

SubplanFilters collect_filters(RelOptInfo* relation, const List* changed_settings) {
  SubplanFilters filters;
  foreach_node(RestrictInfo, restriction, relation->baserestrictinfo) {
    Node* filter = as_node(copy_node(restriction->clause));
    if (!restriction_is_securely_promotable(restriction, relation) || !is_movable_filter(filter) ||
        reads_any_setting(filter, changed_settings)) {
      continue;
    }
    ChangeVarNodes(filter, static_cast<int>(relation->relid), 1, 0);
    List*& list = is_costly_in_engine(filter) ? filters.repetition_filters : filters.engine_filters;
    list = lappend(list, filter);
  }
  return filters;
}

// Returns the numbers of the computed columns of `subquery` that the reader of `relation` ignores.
Bitmapset* find_unused_columns(const RelOptInfo& relation, const Query& subquery) {
  Bitmapset* used_columns = nullptr;
  pull_varattnos(as_node(relation.reltarget->exprs), relation.relid, &used_columns);
  foreach_node(RestrictInfo, restriction, relation.baserestrictinfo) {
    pull_varattnos(as_node(restriction->clause), relation.relid, &used_columns);
  }
  const auto is_used = [&](int number) {
    return bms_is_member(number - FirstLowInvalidHeapAttributeNumber, used_columns);
  };
  Bitmapset* unused_columns = nullptr;
  foreach_node(TargetEntry, target, subquery.targetList) {
    if (!target->resjunk && !IsA(target->expr, Const) && !IsA(target->expr, Param) &&
        !is_used(target->resno) && !is_used(InvalidAttrNumber)) {
      unused_columns = bms_add_member(unused_columns, target->resno);
    }
  }
  return unused_columns;
}

// Returns a SELECT of the columns of the subquery `entry`, with NULL in place of `unused_columns`.
Query* make_enclosing_query(RangeTblEntry* entry, const Bitmapset* unused_columns) {
  const Query* subquery = entry->subquery;
  List* columns = NIL;
  foreach_node(TargetEntry, target, subquery->targetList) {
    if (target->resjunk) continue;
    Var* column = makeVarFromTargetEntry(1, target);
    columns =
        bms_is_member(target->resno, unused_columns)
            ? lappend(columns, makeNullConst(column->vartype, column->vartypmod, column->varcollid))
            : lappend(columns, column);
  }
  Query* query = make_single_entry_query(entry, nullptr, columns);
  if (allows_deduplication(*subquery)) allow_deduplication(*query);
  return query;
}

}  // namespace

List* push_down_into_subplan(PlannerInfo* root, List* fields, const List* changed_settings) {
  RelOptInfo* relation = find_subquery_relation(root);
  if (relation == nullptr) return fields;
  const auto* subquery = get_field<Query>(fields, kQueryField);
  const SubplanFilters filters = collect_filters(relation, changed_settings);
  const Bitmapset* unused_columns = find_unused_columns(*relation, *subquery);
  if (filters.engine_filters == NIL && filters.repetition_filters == NIL &&
      unused_columns == nullptr) {
    return fields;
  }
  RangeTblEntry* entry = make_subquery_entry(copy_node(subquery), "distributed");
  // The placeholder has a name for each column, and none for a junk target.
  entry->eref = planner_rt_fetch(1, root)->eref;
  entry->security_barrier = planner_rt_fetch(relation->relid, root->parent_root)->security_barrier;
  Query* query = make_enclosing_query(entry, unused_columns);
  const char* reason = strVal(list_nth(fields, kFallbackReasonField));
  // The engine may not support a filter.
  const SubplanFilters fallback{
      .repetition_filters = list_concat_copy(filters.engine_filters, filters.repetition_filters)};
  for (const auto& [engine_filters, repetition_filters] : {filters, fallback}) {
    query->jointree->quals =
        engine_filters == NIL ? nullptr : as_node(make_ands_explicit(engine_filters));
    // The statement already depends on all objects of `subquery` and of the filters.
    if (const DistributedSubplan* subplan = try_distribute(query, &reason)) {
      lfirst(list_nth_cell(subplan->fields, kRepetitionFiltersField)) = repetition_filters;
      return subplan->fields;
    }
  }
  return fields;
}

}  // namespace mpp

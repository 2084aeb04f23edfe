#pragma once

// Construction and inspection of plans that may still have correlated column references.

#include <vector>

#include "coordinator/query/binder/expression_builder.h"
#include "planner/plan_tree.h"

namespace mpp {

using ColumnMap = absl::flat_hash_map<ColumnId, ColumnId>;

// Bounds the time and memory of a query whose CTEs or correlated subqueries multiply its plan.
inline constexpr size_t kMaxPlanColumnCount = 100'000;

inline PlanNode make_single_row() { return {ValuesOperator{{}, {{}}}}; }

ColumnSet collect_defined_columns(PlanNode& node);
bool reads_any(PlanNode& node, const ColumnSet& columns);

// Replaces the definitions of the mapped columns and the references to them.
void rename_columns(PlanNode& node, const ColumnMap& columns);
void rename_columns(Expression& expression, const ColumnMap& columns);

// Returns a copy of `node` that defines new columns, and adds them to `columns`.
PlanNode clone_plan(QueryPlan& plan, const PlanNode& node, ColumnMap& columns);

// Returns whether two evaluations of `node` on one snapshot have the same rows. A LIMIT, a row
// number or the rounding of a float sum depends on the order in which rows arrive.
bool is_repeatable(const QueryPlan& plan, PlanNode& node);

// Returns the column that holds `expression`, after adding a projection to `node` if needed.
ColumnId project_expression(QueryPlan& plan, PlanNode& node, Expression expression);

// Returns the column of `aggregate`, after adding it to `grouping` unless that has an equal one.
ColumnId add_unique_aggregate(QueryPlan& plan, AggregateOperator& grouping, Aggregate aggregate,
                              Type type);

// Adds a ranking function to `node`, and returns its value.
Expression add_ranking(QueryPlan& plan, PlanNode& node, WindowFunctionKind kind,
                       std::vector<ColumnId> partition_keys, std::vector<SortKey> order_keys);

// Keeps the rows of `node` whose `rank` is in the range that `limit` selects.
void filter_by_rank(PlanNode& node, const Expression& rank, const LimitOperator& limit);

// Returns the keys of the sort whose order `node` emits its rows in, if there is one.
std::vector<SortKey> get_output_order(const PlanNode& node);

}  // namespace mpp

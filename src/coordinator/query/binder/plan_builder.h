#pragma once

// Construction and inspection of plans that may still have correlated column references.

#include <vector>

#include "coordinator/query/binder/expression_builder.h"
#include "planner/plan_tree.h"

namespace mpp {

// Bounds the time and memory of a query whose CTEs or correlated subqueries multiply its plan.
inline constexpr size_t kMaxPlanColumnCount = 100'000;

// Throws UnsupportedQuery if `plan` has more than kMaxPlanColumnCount columns.
void check_plan_size(const QueryPlan& plan);

inline PlanNode make_single_row() { return {ValuesOperator{{}, {{}}}}; }
bool is_single_row(PlanNode& node);
// Returns whether `node` emits one row for each outer row, apart from filters above that row.
bool has_single_row_source(PlanNode& node);

ColumnSet collect_defined_columns(PlanNode& node);
bool reads_any(PlanNode& node, const ColumnSet& columns);
// Returns whether `node` reads no column of an enclosing query.
bool is_self_contained(PlanNode& node);

// Returns the column that holds `expression`, after adding a projection to `node` if needed.
ColumnId project_expression(QueryPlan& plan, PlanNode& node, Expression expression);

// Adds a ranking function to `node`, and returns its value.
Expression add_ranking(QueryPlan& plan, PlanNode& node, WindowFunctionKind kind,
                       std::vector<ColumnId> partition_keys, std::vector<SortKey> order_keys);

// Keeps the rows of `node` whose `rank` is in the range that `limit` selects.
void filter_by_rank(PlanNode& node, const Expression& rank, const LimitOperator& limit);

// See FilterOperator::is_barrier.
void add_barrier(PlanNode& node);
// Call this for a `node` that partitions its rows by `keys` where PostgreSQL's plan does not. It
// prevents the pushdown of filters that distinguish equal keys, such as 1.0 and 1.00, and could
// therefore remove only part of a partition.
void protect_partitions(const QueryPlan& plan, PlanNode& node, std::span<const ColumnId> keys);

}  // namespace mpp

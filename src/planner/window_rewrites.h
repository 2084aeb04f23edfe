#pragma once

// Ways to evaluate a window without sorting all its rows, or not in one process.

#include "planner/plan_tree.h"

namespace mpp {

// Sets window.rank_limit if one of `filters`, which apply to its output, bounds a rank.
void set_rank_limit(WindowOperator& window, std::span<const Expression> filters);

// Returns whether all functions are aggregates of their whole partition, as in count(*) OVER ().
// With `allows_row_numbers`, a window without any keys may also have row_number().
bool is_total_window(const WindowOperator& window, bool allows_row_numbers);

// Returns the projection that the input of join_window_totals() needs last. It is empty unless the
// window numbers its rows.
std::vector<NamedExpression> number_task_rows(QueryPlan& plan, const WindowOperator& window);

// Returns a join of `rows` with their aggregates, which emits the `output_columns` of the window.
// Precondition: is_total_window() holds.
PlanNode join_window_totals(QueryPlan& plan, const WindowOperator& window,
                            const SharedScanOperator& rows,
                            const std::vector<ColumnId>& output_columns);

// Returns whether `node` emits the rows of an unpartitioned window that is sorted by `keys`.
bool is_sorted_by_window(PlanNode& node, const std::vector<SortKey>& keys);

}  // namespace mpp

#pragma once

// Evaluates a window with few or large partitions on all data nodes. A sample of the first order
// key cuts the rows into ranges, which are sorted and evaluated as partitions. Ranks and running
// totals are then corrected by the totals of the other ranges. Functions of neighboring rows are
// evaluated again for the few rows near the ends of the ranges.

#include <optional>

#include "planner/plan_tree.h"

namespace mpp {

// Returns how many rows before or after its own row a function of `window` reads, not counting
// ranks and running totals. Returns nullopt if partition_window_by_range() does not apply. `input`
// is the window's child before it is planned.
std::optional<int64_t> find_window_reach(const QueryPlan& plan, const WindowOperator& window,
                                         PlanNode& input);

// Returns a plan with the `output_columns` of `window` over `rows`, in any order. Adds shared
// plans.
PlanNode partition_window_by_range(QueryPlan& plan, const WindowOperator& window, int64_t reach,
                                   const SharedScanOperator& rows,
                                   const std::vector<ColumnId>& output_columns);

}  // namespace mpp

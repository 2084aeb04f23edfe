#pragma once

// Computes each grouping set from the groups of its least superset, instead of from a copy of all
// the finest groups.

#include "planner/plan_tree.h"

namespace mpp {

// Returns whether `node` is an expansion of partial groups that cascade_grouping_sets() can
// replace.
bool can_cascade_grouping_sets(PlanNode& node);

// Returns an append with the `output_columns` of `expand`, whose groups may be combined further.
// Shared plan `plan_index` has the rows of the partial aggregation `finest`. Adds shared plans.
PlanNode cascade_grouping_sets(QueryPlan& plan, const ExpandOperator& expand,
                               const AggregateOperator& finest, uint32_t plan_index,
                               const std::vector<ColumnId>& output_columns);

}  // namespace mpp

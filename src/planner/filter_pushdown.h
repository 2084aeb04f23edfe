#pragma once

#include "execution/plan.h"

namespace mpp {

// Moves every filter as close to the scans as its meaning allows, and simplifies the outer and mark
// joins that a filter restricts. Afterwards no join is of a right kind. Filters that meet in one
// list are ordered innermost first, and none passes a LimitOperator.
PlanNode push_down_filters(QueryPlan& plan, PlanNode root);

// Adds a filter to shared plan `plan_index` that keeps the rows which some scan of it needs.
// Precondition: push_down_filters() has run for all trees that scan it.
void restrict_shared_plan(QueryPlan& plan, uint32_t plan_index);

}  // namespace mpp

#pragma once

#include "planner/optimizer_input.h"

namespace mpp {

// Orders the joins of `root` and adds exchanges, so that its rows arrive at the coordinator.
// Precondition: aggregates are lowered, filters are pushed down, and output_columns are set.
PlanNode distribute_plan(QueryPlan& plan, PlanNode root, const OptimizerInput& input);

}  // namespace mpp

#pragma once

#include "planner/optimizer_input.h"

namespace mpp {

// Gives each argument of an aggregation with several DISTINCT ones a branch of its own, which reads
// the input again, if that is cheap. A branch has narrow rows and its own partitioning key, unlike
// the expansion of aggregate_lowering.h. Precondition: aggregates are not lowered yet.
void branch_distinct_aggregates(QueryPlan& plan, PlanNode& root, const OptimizerInput& input);

}  // namespace mpp

#pragma once

#include "planner/optimizer_input.h"

namespace mpp {

// Sets AggregateOperator::group_join for the aggregations by the distribution key of a large table,
// and replaces those that only combine single rows by projections. Precondition: the plan is
// distributed and pruned, and its copies are not yet attached.
void plan_group_joins(QueryPlan& plan, const OptimizerInput& input);

}  // namespace mpp

#pragma once

#include "planner/optimizer_input.h"

namespace mpp {

// Estimates the work of a tree whose joins are not ordered yet, in scanned rows. It suits only the
// comparison of equivalent trees. Precondition: filters are pushed down.
double estimate_logical_cost(const QueryPlan& plan, const OptimizerInput& input,
                             const PlanNode& node);

}  // namespace mpp

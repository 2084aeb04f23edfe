#pragma once

#include "planner/optimizer_input.h"

namespace mpp {

// If `node` is a partial aggregation of a scan that is estimated to have few rows per group, makes
// each row a group of its own. The aggregation above then also gets the rows in their stored order.
void omit_ineffective_aggregation(QueryPlan& plan, const OptimizerInput& input, PlanNode& node);

}  // namespace mpp

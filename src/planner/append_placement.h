#pragma once

#include "planner/cardinality.h"
#include "planner/distribution.h"

namespace mpp {

// Returns the append `node` over the planned `children`, with the exchanges that bring each of
// their rows to exactly one of its processes, or to all if the result is replicated.
Subplan place_append(PlanNode node, std::vector<Subplan> children, CardinalityEstimator& estimator,
                     const CostModel& costs, const ExchangeBuilder& exchanges);

}  // namespace mpp

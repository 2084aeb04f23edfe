#pragma once

#include "planner/cardinality.h"
#include "planner/distribution.h"

namespace mpp {

// Returns the scan with its distribution and the unique keys that it reads. It runs on one node if
// its filters fix the distribution key.
Subplan distribute_scan(QueryPlan& plan, ScanOperator scan, const OptimizerInput& input,
                        CardinalityEstimator& estimator);

}  // namespace mpp

#pragma once

#include "planner/cardinality.h"
#include "planner/distribution.h"

namespace mpp {

// Returns the scan with its distribution and the unique keys that it reads. It runs on one node if
// its filters fix the distribution key.
Subplan distribute_scan(QueryPlan& plan, ScanOperator scan, const OptimizerInput& input,
                        CardinalityEstimator& estimator);

// Replaces kShardNodes in a finished read by the nodes of single keys, if all its scans on those
// nodes select short lists of distribution keys, and no exchange partitions rows.
void restrict_plan_to_key_shards(QueryPlan& plan, const OptimizerInput& input);

}  // namespace mpp

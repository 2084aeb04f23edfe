#pragma once

#include "planner/cardinality.h"
#include "planner/distribution.h"

namespace mpp {

// Returns nothing if the scan does not read all of the columns.
std::vector<ColumnId> find_scan_columns(const ScanOperator& scan,
                                        std::span<const ColumnNumber> column_numbers);

// Returns the hash of all rows that pass the filters, if those fix the whole key.
std::optional<uint64_t> find_key_hash(const ScanOperator& scan, std::span<const ColumnNumber> key);

// Returns the scan with its distribution and the unique keys that it reads. It runs on one node if
// its filters fix the distribution key.
Subplan distribute_scan(QueryPlan& plan, ScanOperator scan, const OptimizerInput& input,
                        CardinalityEstimator& estimator);

// Replaces kShardNodes in a finished read by the nodes of single keys, if all its scans on those
// nodes select short lists of distribution keys, and no exchange partitions rows.
void restrict_plan_to_key_shards(QueryPlan& plan, const OptimizerInput& input);

}  // namespace mpp

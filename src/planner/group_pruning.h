#pragma once

// Aggregates only the groups that can be among the few that a LIMIT returns.
//
// Rows are assigned to buckets by the hash of their keys. Below ORDER BY count DESC, a first scan
// counts the rows of each bucket, which bounds the count of each of its groups, and the aggregation
// reads only the rows of the fullest buckets. Without an order, it reads those of one bucket.
//
// A sentinel row stands for the best group that may have been pruned. If it sorts among the rows of
// the LIMIT, the plan raises kGroupPruningFailed before it emits a row, and the caller starts again
// with OptimizerOptions::avoids_group_pruning.

#include "planner/optimizer_input.h"

namespace mpp {

// Returns whether the plan changed. Its columns must then be pruned again.
// Precondition: filters are pushed down, aggregates are lowered and columns are pruned.
bool prune_limited_groups(QueryPlan& plan, const OptimizerInput& input);

// Returns whether the plan can raise kGroupPruningFailed.
bool has_pruned_groups(QueryPlan& plan);

}  // namespace mpp

#pragma once

#include "planner/cardinality.h"
#include "planner/distribution.h"

namespace mpp {

// Returns the append `node` over the planned `children`, with the exchanges that bring each of
// their rows to exactly one of its processes, or to all if the result is replicated.
Subplan distribute_append(PlanNode node, std::vector<Subplan> children,
                          CardinalityEstimator& estimator, const CostModel& costs,
                          const ExchangeBuilder& exchanges);

// `node` is the input of a sort by `keys`, of which only `row_limit` rows are read. If it is an
// append, limits the branches in which all keys are constant, so that they are not read to their
// end.
void limit_unsorted_branches(PlanNode& node, std::span<const SortKey> keys, int64_t row_limit);

}  // namespace mpp

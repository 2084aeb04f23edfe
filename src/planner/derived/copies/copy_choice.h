#pragma once

#include "planner/derived/copies/copy_read.h"
#include "planner/derived/derived_candidates.h"

namespace mpp {

// Decides which scans read a copy, by the costs of the distributed plans. Each such scan gets an
// empty difference whose plan_index is its index in the result and in input.copy_keys, and
// otherwise still describes the source, until attach_copies(). Precondition: the columns of `plan`
// are pruned.
std::vector<CopyRead> choose_copies(QueryPlan& plan, OptimizerInput& input,
                                    const DerivedCandidates& candidates,
                                    DerivedTableReport& report);

}  // namespace mpp

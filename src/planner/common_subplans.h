#pragma once

#include "planner/optimizer_input.h"

namespace mpp {

// Replaces equal subtrees by scans of one shared plan, where that is estimated to save work.
// Precondition: filters are pushed down, so that each copy has all that apply to it, and columns
// are not yet pruned.
void share_common_subplans(QueryPlan& plan, const OptimizerInput& input);

}  // namespace mpp

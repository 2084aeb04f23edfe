#pragma once

#include "execution/plan.h"

namespace mpp {

// Throws Error unless `plan` is an executable plan for a cluster of `node_count` data nodes: every
// operator has the right number of children, reads only columns that they emit, with their types,
// and every exchange connects the processes that run the slices around it.
void validate_plan(const QueryPlan& plan, size_t node_count);

}  // namespace mpp

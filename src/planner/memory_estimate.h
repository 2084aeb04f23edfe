#pragma once

#include "execution/plan.h"

namespace mpp {

// Returns the estimated peak bytes that the optimized plan holds on one data node.
size_t estimate_node_memory(const QueryPlan& plan);

}  // namespace mpp

#pragma once

// The choice of data nodes for work that any of them can do.

#include <vector>

#include "common/types.h"

namespace mpp {

// Returns a node that is up, if any is; the choice rotates between calls.
[[nodiscard]] NodeIndex choose_available_node();
// Returns `count` distinct nodes, drawn at random with a preference for those with idle time.
[[nodiscard]] std::vector<NodeIndex> choose_idle_nodes(uint32_t count);

}  // namespace mpp

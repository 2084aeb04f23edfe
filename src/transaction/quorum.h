#pragma once

#include <cstddef>

namespace mpp {

// Returns whether so many nodes answer that the silent ones, and not the coordinator, are probably
// cut off. This affects only the delay before a replica's removal.
constexpr bool has_removal_quorum(size_t answered_count, size_t node_count) {
  return 2 * answered_count >= node_count;
}

}  // namespace mpp

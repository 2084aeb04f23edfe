#pragma once

#include <cstdint>
#include <vector>

namespace mpp {

// The `value` of a call of the kernel map_range, whose argument has the physical type kInt64.
struct RangeMap {
  // Ascending.
  std::vector<int64_t> bounds;
  // Indexed by the number of bounds that are at most the argument.
  std::vector<int64_t> results;
};

}  // namespace mpp

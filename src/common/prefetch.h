#pragma once

#include <string_view>

namespace mpp {

// Prefetches the first and the last cache line of `text` into the L2 cache.
inline void prefetch_string(std::string_view text) {
  __builtin_prefetch(text.data(), 0, 2);
  __builtin_prefetch(text.data() + text.size(), 0, 2);
}

}  // namespace mpp

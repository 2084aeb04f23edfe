#pragma once

#include <cstddef>
#include <string_view>

namespace mpp {

// Prefetches the first and the last cache line of `text` into the L2 cache.
inline void prefetch_string(std::string_view text) {
  __builtin_prefetch(text.data(), 0, 2);
  __builtin_prefetch(text.data() + text.size(), 0, 2);
}

// Random accesses to a larger table mostly miss the L2 cache, which also holds the batches.
inline constexpr size_t kMaxCachedTableBytes = 256 << 10;

// Calls visit(index) for each index in [begin, end), in order. For a table beyond the cache, it
// prefetches locate(index) first, further ahead than out-of-order execution reaches.
template <typename Locate, typename Visitor>
[[gnu::always_inline]] inline void visit_with_prefetch(size_t begin, size_t end,
                                                       size_t table_byte_count, Locate locate,
                                                       Visitor visit) {
  constexpr size_t kDistance = 64;
  size_t index = begin;
  if (table_byte_count > kMaxCachedTableBytes && end - begin > kDistance) {
    for (size_t ahead = begin; ahead < begin + kDistance; ++ahead)
      __builtin_prefetch(locate(ahead));
#pragma GCC novector
#pragma GCC unroll 4
    for (; index < end - kDistance; ++index) {
      __builtin_prefetch(locate(index + kDistance));
      visit(index);
    }
  }
  // Scalar loads are faster than the compiler's emulation of a gather.
#pragma GCC novector
#pragma GCC unroll 8
  for (; index < end; ++index) visit(index);
}

}  // namespace mpp

#pragma once

// Operations on IntegerRange.

#include <algorithm>
#include <cstdint>

#include "common/vector.h"

namespace mpp {

inline constexpr IntegerRange kFullRange{INT64_MIN, INT64_MAX};
// The identity of unite_ranges().
inline constexpr IntegerRange kEmptyRange{INT64_MAX, INT64_MIN};

// Returns max - min, which always fits in 64 unsigned bits.
constexpr uint64_t get_span(IntegerRange range) {
  return static_cast<uint64_t>(range.max) - static_cast<uint64_t>(range.min);
}

constexpr IntegerRange unite_ranges(IntegerRange left, IntegerRange right) {
  return {std::min(left.min, right.min), std::max(left.max, right.max)};
}

}  // namespace mpp

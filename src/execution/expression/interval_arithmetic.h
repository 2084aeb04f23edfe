#pragma once

// PostgreSQL's arithmetic on intervals, with its errors. An Int128 holds an IntervalValue's bytes.

#include <bit>

#include "common/types.h"

namespace mpp {

inline IntervalValue to_interval(Int128 bits) { return std::bit_cast<IntervalValue>(bits); }

// Returns -1 or 1 for an infinite interval, else 0.
constexpr int get_infinity_sign(IntervalValue interval) {
  const auto [microseconds, days, months] = interval;
  if (months == INT32_MIN && days == INT32_MIN && microseconds == INT64_MIN) return -1;
  return months == INT32_MAX && days == INT32_MAX && microseconds == INT64_MAX ? 1 : 0;
}

Int128 make_finite_interval(Int128 microseconds, int64_t days, int64_t months);
// Returns the infinite sum of two values whose infinity signs are not both 0.
Int128 add_infinities(int left_sign, int right_sign);

Int128 add_intervals(Int128 left, Int128 right);
Int128 subtract_intervals(Int128 left, Int128 right);
Int128 multiply_interval(Int128 interval, double factor);
Int128 divide_interval(Int128 interval, double divisor);

}  // namespace mpp

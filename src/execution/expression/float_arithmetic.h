#pragma once

#include <cmath>

namespace mpp {

[[noreturn]] void throw_float_overflow();
[[noreturn]] void throw_float_underflow();

// Adds with the precision of `Float`, and raises PostgreSQL's error if finite operands overflow.
template <typename Float>
double add_floats(double left, double right) {
  const Float sum = static_cast<Float>(left) + static_cast<Float>(right);
  if (std::isinf(sum) && !std::isinf(left) && !std::isinf(right)) throw_float_overflow();
  return sum;
}

}  // namespace mpp

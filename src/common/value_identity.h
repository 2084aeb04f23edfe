#pragma once

#include <bit>

#include "common/value.h"

namespace mpp {

// As ==, but compares the bits of a double, as a heap does to detect the update of a key.
inline bool are_values_identical(const Value& left, const Value& right) {
  if (!std::holds_alternative<double>(left) || !std::holds_alternative<double>(right))
    return left == right;
  return std::bit_cast<uint64_t>(std::get<double>(left)) ==
         std::bit_cast<uint64_t>(std::get<double>(right));
}

}  // namespace mpp

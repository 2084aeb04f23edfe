#pragma once

// 64-bit arithmetic without overflow checks, where the bounds of the operands prove it safe.

#include <limits>
#include <optional>

#include "common/vector.h"

namespace mpp {

enum class ArithmeticOperator : uint8_t { kAdd, kSubtract, kMultiply };

inline constexpr IntegerRange kInt64Limits{std::numeric_limits<int64_t>::min(),
                                           std::numeric_limits<int64_t>::max()};

// The integers that a double represents exactly.
inline constexpr IntegerRange kExactDoubleLimits{1 - (int64_t{1} << 53), (int64_t{1} << 53) - 1};

// Precondition for these three: is_integer(type_id).
IntegerRange get_integer_limits(TypeId type_id);
std::string_view get_integer_type_name(TypeId type_id);
// Returns `value`, or raises PostgreSQL's error if it is outside the type.
int64_t narrow_integer(TypeId type_id, Int128 value);

// Returns whether all values of a flat or constant kInt64 vector are within `limits`.
bool is_within_limits(const Vector& vector, IntegerRange limits);

// Returns a flat vector with its `range` and `nulls`, or nullopt if a result could be outside
// `limits`. Precondition: both operands are flat or constant kInt64 vectors.
std::optional<Vector> compute_unchecked(ArithmeticOperator operation, TypeId type_id,
                                        const Vector& left, const Vector& right,
                                        IntegerRange limits);

}  // namespace mpp

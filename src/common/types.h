#pragma once

#include <cstdint>
#include <string_view>

namespace mpp {

using Int128 = __int128;
using UInt128 = unsigned __int128;

// Data nodes are numbered from 0.
using NodeIndex = uint16_t;
inline constexpr NodeIndex kCoordinatorIndex = 0xFFFF;
inline constexpr int kMaxNodeCount = 1000;

// The in-memory representation of a value: int64_t, Int128, double or std::string_view.
enum class PhysicalType : uint8_t { kInt64, kInt128, kDouble, kString };

// Values are part of the segment format.
enum class TypeId : uint8_t {
  kBool,         // kInt64: 0 or 1.
  kInt16,        // kInt64.
  kInt32,        // kInt64.
  kInt64,        // kInt64.
  kDate,         // kInt64: days since 2000-01-01; INT32_MIN and INT32_MAX are the infinities.
  kTime,         // kInt64: microseconds since midnight.
  kTimestamp,    // kInt64: microseconds since 2000-01-01; INT64_MIN and INT64_MAX are infinities.
  kTimestampTz,  // kInt64: as kTimestamp, in UTC.
  kFloat32,      // kDouble: always exactly representable as a float.
  kFloat64,      // kDouble.
  kNumeric,      // kInt64, kInt128 or kString, chosen per vector; see Vector::scale.
  kInterval,     // kInt128: the bytes of `IntervalValue`.
  kUuid,         // kInt128: big-endian value with the top bit inverted, so that signed order holds.
  kText,         // kString: text and varchar, in UTF-8. Ordered by bytes.
  kBpchar,       // kString: char(n) with its padding. Comparisons ignore trailing spaces.
  kOpaque,       // kString: the detoasted PostgreSQL datum of any other type. Not comparable.
};

struct IntervalValue {
  int64_t microseconds;
  int32_t days;
  int32_t months;
};

struct Type {
  TypeId id = TypeId::kInt64;
  // PostgreSQL's atttypmod, or -1.
  int32_t modifier = -1;
  // PostgreSQL's type, or 0 for the default type of `id`. Only C-style code interprets it.
  uint32_t postgres_oid = 0;

  bool operator==(const Type&) const = default;
};

// For kNumeric this is the narrowest representation; a vector may use a wider one.
constexpr PhysicalType get_physical_type(TypeId id) {
  switch (id) {
    case TypeId::kFloat32:
    case TypeId::kFloat64:
      return PhysicalType::kDouble;
    case TypeId::kInterval:
    case TypeId::kUuid:
      return PhysicalType::kInt128;
    case TypeId::kText:
    case TypeId::kBpchar:
    case TypeId::kOpaque:
      return PhysicalType::kString;
    default:
      return PhysicalType::kInt64;
  }
}

constexpr bool is_integer(TypeId id) {
  return id == TypeId::kInt16 || id == TypeId::kInt32 || id == TypeId::kInt64;
}

constexpr bool is_float(TypeId id) { return id == TypeId::kFloat32 || id == TypeId::kFloat64; }

// Returns whether values of the two types can be compared and hashed without a cast.
constexpr bool are_comparable(TypeId left, TypeId right) {
  return (left == right && left != TypeId::kOpaque) || (is_integer(left) && is_integer(right)) ||
         (is_float(left) && is_float(right));
}

// Calls `function.template operator()<T>()` with the C++ type of `physical_type`.
template <typename Function>
decltype(auto) visit_physical_type(PhysicalType physical_type, Function&& function) {
  switch (physical_type) {
    case PhysicalType::kInt64:
      return function.template operator()<int64_t>();
    case PhysicalType::kInt128:
      return function.template operator()<Int128>();
    case PhysicalType::kDouble:
      return function.template operator()<double>();
    default:
      return function.template operator()<std::string_view>();
  }
}

}  // namespace mpp

#pragma once

// An order key is a 64-bit summary of a value: if a <= b in SQL, then key(a) <= key(b). The bounds
// of row groups are order keys, so one pruning mechanism serves all types.

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <span>

#include "common/integer_range.h"
#include "common/vector.h"

namespace mpp {

// The keys of a numeric are its unscaled integers, which compare only at equal scales.
constexpr bool has_order_keys(TypeId type_id, PhysicalType physical_type) {
  if (type_id == TypeId::kNumeric) return physical_type == PhysicalType::kInt64;
  return type_id != TypeId::kInterval && type_id != TypeId::kOpaque;
}

inline int64_t get_order_key(TypeId /*type_id*/, int64_t value) { return value; }
inline int64_t get_order_key(TypeId /*type_id*/, Int128 value) {
  return static_cast<int64_t>(value >> 64);
}
inline int64_t get_order_key(TypeId /*type_id*/, double value) {
  if (std::isnan(value)) return INT64_MAX;
  const auto magnitude = std::bit_cast<int64_t>(std::fabs(value));
  return value < 0 ? -magnitude : magnitude;
}
inline int64_t get_order_key(TypeId type_id, std::string_view value) {
  if (type_id == TypeId::kBpchar) value = trim_padding(value);
  uint64_t bytes = 0;
  if (value.size() >= sizeof bytes) {
    std::memcpy(&bytes, value.data(), sizeof bytes);
  } else {
    for (size_t index = 0; index < value.size(); ++index) {
      bytes |= uint64_t{static_cast<uint8_t>(value[index])} << index * 8;
    }
  }
  return static_cast<int64_t>(__builtin_bswap64(bytes) ^ uint64_t{1} << 63);
}

// Returns kEmptyRange if `values` is empty.
template <typename T>
IntegerRange compute_order_key_bounds(TypeId type_id, std::span<const T> values) {
  IntegerRange bounds = kEmptyRange;
  for (const T value : values) {
    const int64_t key = get_order_key(type_id, value);
    bounds = unite_ranges(bounds, {key, key});
  }
  return bounds;
}

// Returns the non-NULL rows of `flat` in [begin_row, end_row), which may be copied to `buffer`.
template <typename T>
std::span<const T> get_non_null_values(const Vector& flat, uint32_t begin_row, uint32_t end_row,
                                       std::vector<T>& buffer) {
  const T* values = flat.get_values<T>();
  const uint8_t* nulls = flat.nulls.get();
  if (nulls == nullptr) return {values + begin_row, values + end_row};
  buffer.resize(end_row - begin_row);
  size_t count = 0;
  for (uint32_t row = begin_row; row < end_row; ++row) {
    buffer[count] = values[row];
    count += nulls[row] == 0;
  }
  return {buffer.data(), count};
}

}  // namespace mpp

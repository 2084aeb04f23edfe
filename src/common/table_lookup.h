#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "common/vector.h"

namespace mpp {

// Sets output[row] to table[indexes[row]], and returns the bitwise OR of the results. `output` may
// be `indexes`. A small table whose elements are below 255 or UINT32_MAX is kept in registers.
uint32_t look_up_rows(std::span<const uint32_t> table, const uint32_t* indexes, size_t row_count,
                      uint32_t* output);

// Lookups may read this many bytes past the last element of a KeyedTable.
inline constexpr size_t kKeyedTablePaddingBytes = 512;

// Unsigned elements of 1, 2 or 4 bytes, for the `size` > 0 consecutive keys from `first_key`.
struct KeyedTable {
  const uint8_t* elements = nullptr;
  uint32_t element_byte_count = 1;
  int64_t first_key = 0;
  size_t size = 0;

  // Returns the part for the keys in `range`, or for the nearest key if the table has none of them.
  [[nodiscard]] KeyedTable restrict_keys(IntegerRange range) const;
};

// Write each key's element, or `base` plus it. A key outside the table gets an arbitrary element.
void look_up_keys(const KeyedTable& table, std::span<const int64_t> keys, uint32_t* output);
void look_up_keys(const KeyedTable& table, std::span<const int64_t> keys, int64_t base,
                  int64_t* output);

}  // namespace mpp

#pragma once

// What the encoder and the reader of a column agree on; docs/format.md has the layout.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/vector.h"

namespace mpp {

// The low two bits of a column's flags are its PhysicalType.
inline constexpr uint8_t kPhysicalTypeMask = 3;
inline constexpr uint8_t kHasBoundsFlag = 1 << 2;
inline constexpr uint8_t kHasDisplayScalesFlag = 1 << 3;
inline constexpr uint8_t kHasDictionaryFlag = 1 << 4;
inline constexpr uint8_t kHasIndexFlag = 1 << 5;

// A larger dictionary is used only if bounds could not prune the values anyway, so a filter need
// not be evaluated on it in advance.
inline constexpr uint32_t kMaxSmallDictionaryEntryCount = 1 << 16;

// A smaller column gets no dictionary for ColumnOptions::is_grouping_key.
inline constexpr uint32_t kMinKeyDictionaryRowCount = 1 << 14;

uint32_t compute_checksum(std::string_view bytes);

struct ColumnOptions {
  // False if the checksum of the segment's header covers the column.
  bool has_checksums = true;
  bool is_lookup_column = false;
  // Integers get an ascending dictionary if at most half of them are distinct, so that aggregations
  // can index arrays by their codes.
  bool is_grouping_key = false;
};

// Appends the encoding of `column`. Precondition: it has rows.
void encode_column(const Vector& column, ColumnOptions options, std::string& output);

// A key index is a nested integer column with one ascending entry per row: some bits of the hash of
// the row's value, followed by the row's position.
class KeyIndexLayout {
 public:
  explicit KeyIndexLayout(uint32_t row_count);

  // Returns the entry of each row of `keys` at position 0.
  [[nodiscard]] std::vector<int64_t> get_first_entries(const Vector& keys) const;
  [[nodiscard]] int64_t get_position_mask() const {
    return (int64_t{1} << position_bit_count_) - 1;
  }

 private:
  int position_bit_count_;
};

}  // namespace mpp

#pragma once

#include <memory>
#include <optional>
#include <span>

#include "common/table_lookup.h"
#include "common/vector.h"

namespace mpp {

// One column of a join's build side, indexed by its unique integer key. A probe key that is known
// to match gets its value with one lookup, instead of one for the row and one for the column.
class PayloadArray {
 public:
  // Row i has the key `keys[i]`, within `key_range`, and the value `values[codes[i]]`, or
  // `values[i]` if `codes` is null. Returns nullopt if the array would be too large.
  // Precondition: `keys` is not empty.
  static std::optional<PayloadArray> create(std::span<const int64_t> keys, IntegerRange key_range,
                                            std::shared_ptr<const Vector> values,
                                            const uint32_t* codes);

  // Precondition: `keys` is flat, and each of its rows is one of the keys.
  [[nodiscard]] Vector look_up_values(const Vector& keys) const;
  [[nodiscard]] size_t get_byte_count() const { return table_.size * table_.element_byte_count; }

 private:
  std::shared_ptr<const Vector> values_;
  // If set, an element is an integer's distance from the minimum; else it is an index in `values_`.
  std::optional<IntegerRange> value_range_;
  std::shared_ptr<void> elements_;
  KeyedTable table_;
};

}  // namespace mpp

#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/integer_range.h"
#include "common/vector.h"
#include "storage/encoding/integer_predicate.h"

namespace mpp {

// The set of a join's build keys in one column, for row-group pruning and for testing rows inside a
// scan: a range, a bitmap or a Bloom filter, whichever suits the keys. Immutable.
class KeyFilter {
 public:
  // NULL keys are ignored. Returns null if no filter is available for the type.
  static std::shared_ptr<const KeyFilter> create(std::span<const Vector> keys);
  // For a type that is stored as a plain integer. Passes nothing if range.min > range.max.
  static std::shared_ptr<const KeyFilter> create_range(IntegerRange range);

  [[nodiscard]] size_t get_byte_count() const { return predicate_.get_byte_count(); }
  // Returns whether the filter has no false positives. It always rejects NULL.
  [[nodiscard]] bool is_exact() const { return is_exact_; }
  // Replaces `row_indexes` with the ascending indexes of the rows of `values` that pass.
  void select(const Vector& values, std::vector<uint32_t>& row_indexes) const;

  // Tests the values themselves if their type is stored as a plain integer; else null.
  [[nodiscard]] const IntegerPredicate* get_integer_predicate() const {
    return is_hashed_ ? nullptr : &predicate_;
  }
  // Covers the order keys of all values that can pass.
  [[nodiscard]] IntegerRange get_order_key_bounds() const { return order_key_bounds_; }
  // The keys themselves if they are few enough for index lookups.
  [[nodiscard]] const std::optional<Vector>& get_lookup_keys() const { return lookup_keys_; }

 private:
  // Tests the values, or their hashes if `is_hashed_`.
  IntegerPredicate predicate_;
  bool is_hashed_ = false;
  bool is_exact_ = true;
  IntegerRange order_key_bounds_ = kEmptyRange;
  std::optional<Vector> lookup_keys_;
};

}  // namespace mpp

#pragma once

#include <optional>
#include <vector>

#include "execution/aggregate/counter_matrix.h"

namespace mpp {

// Tests whether a DenseTable can merge a sequence of results: one integer key followed by 64-bit
// sums, without NULLs, with constant scales, and with totals that cannot overflow.
class DenseFormat {
 public:
  // Returns false if `results` does not qualify together with the earlier batches.
  [[nodiscard]] bool try_add_batch(const Batch& results);
  // The same for all batches that `other` has accepted.
  [[nodiscard]] bool try_add_format(const DenseFormat& other);

  [[nodiscard]] size_t get_sum_count() const { return columns_.size() - 1; }
  // Gives `values` the type and the scale of a column.
  void apply_to_column(size_t column_index, Vector& values) const;

 private:
  struct Column {
    TypeId type_id;
    uint8_t scale;

    bool operator==(const Column&) const = default;
  };

  std::vector<Column> columns_;
  // Every sum can still grow by this magnitude.
  int64_t headroom_ = INT64_MAX;
};

// Sums in an array that the key indexes directly. Compared with an AggregationTable, a row needs no
// lookup and a group stores no key, but reading takes a pass over one byte per possible key.
class DenseTable {
 public:
  // `bit_count` bits from bit `shift` on, which are equal in all keys that the table holds at once.
  // They are not part of the array index.
  struct FixedBits {
    uint32_t shift = 0;
    uint32_t bit_count = 0;
  };

  // Returns the size of a table, or SIZE_MAX if it would have over 2^32 slots.
  static size_t estimate_byte_count(size_t sum_count, IntegerRange key_range, FixedBits fixed_bits);

  // Precondition: estimate_byte_count() is not SIZE_MAX.
  DenseTable(DenseFormat format, IntegerRange key_range, FixedBits fixed_bits);

  [[nodiscard]] bool covers_range(IntegerRange range) const {
    return key_range_.min <= range.min && range.max <= key_range_.max;
  }
  [[nodiscard]] size_t get_byte_count() const {
    return counters_.get_byte_count() + is_slot_used_.size();
  }
  // Takes a pass over all slots. Precondition: the table is not partly read.
  [[nodiscard]] uint32_t count_groups() const;

  // Precondition: the format has accepted `results`, and the keys are within the range.
  void add_batch(const Batch& results);
  // Removes the groups with the lowest keys, at most `max_row_count`. Returns false if there are
  // none; the table can then be filled again.
  bool take_results(Batch& results, uint32_t max_row_count);

 private:
  // Lists further used slots until there are `min_count` or all are listed.
  void list_used_slots(size_t min_count);

  DenseFormat format_;
  IntegerRange key_range_;
  FixedBits fixed_bits_;
  // The fixed bits of the current keys, in their position.
  uint64_t fixed_value_ = 0;
  uint32_t slot_count_;
  CounterMatrix counters_;
  // Padded to whole words of flags.
  PooledVector<uint8_t> is_slot_used_;
  // The slots below this one have been moved to `listed_slots_`, or read.
  uint32_t next_listed_slot_ = 0;
  UninitializedVector<uint32_t> listed_slots_;
};

}  // namespace mpp

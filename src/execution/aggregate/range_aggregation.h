#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "execution/aggregate/aggregation_table.h"
#include "execution/aggregate/range_table.h"

namespace mpp {

// Merges the results of an aggregation in a RangeTable. One integer key orders the runs. If there
// are no aggregates, the other keys may have a few combinations, which become the table's codes.
class RangeAggregation {
 public:
  // Returns whether the keys and functions of `aggregation` qualify.
  static bool supports_aggregation(const Aggregation& aggregation);
  // Returns the index of the key that orders `results`, if this is likely to be faster than a
  // lookup table that has `group_count` groups so far.
  static std::optional<size_t> choose_ordered_key(const Aggregation& aggregation,
                                                  const Batch& results, uint64_t group_count);

  RangeAggregation(const Aggregation& aggregation, size_t ordered_key_index);

  // Adds nothing and returns false if the batch does not qualify. No batch may follow that.
  [[nodiscard]] bool try_add_results(const Batch& results);
  // Sets `results` to the next groups, at most `max_row_count`. Returns false after the last one.
  bool read_results(Batch& results, uint32_t max_row_count);

  // See RangeTable.
  uint64_t merge_runs() { return table_.merge_runs(); }
  [[nodiscard]] uint64_t get_buffered_row_count() const { return table_.get_buffered_row_count(); }
  [[nodiscard]] size_t get_byte_count() const {
    return table_.get_byte_count() + (code_table_ ? code_table_->get_byte_count() : 0);
  }

 private:
  const size_t ordered_key_index_;
  // Groups by the other keys, if there are any. A code is a group number of `code_table_`.
  Aggregation code_aggregation_;
  std::optional<AggregationTable> code_table_;
  // By other key, its value for each code. Set by the first read_results().
  std::vector<std::shared_ptr<const Vector>> dictionaries_;
  RangeTable table_;
};

}  // namespace mpp

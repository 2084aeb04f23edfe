#pragma once

#include <memory>
#include <vector>

#include "execution/aggregate/group_index.h"

namespace mpp {

// The 64-bit sums and counts of an aggregation: one row per group, one column per aggregate. A
// group's counters are adjacent, so an input row costs one cache miss and one vector addition per
// four aggregates. Callers must rule out overflow.
class CounterMatrix {
 public:
  // Precondition: no batch has been added.
  size_t add_column();

  // Sets what the current batch adds to a column: one value per row, or 1 for every row.
  void set_addends(size_t column, std::shared_ptr<const void> int64_values);
  void set_unit_addends(size_t column);
  // Adds the current batch. Columns without addends do not change.
  void add_batch(const GroupedRows& rows);

  [[nodiscard]] uint32_t get_group_count() const { return group_count_; }
  // Precondition: `group` < get_group_count().
  int64_t& get_counter(size_t group, size_t column) { return counters_[group * stride_ + column]; }
  // Returns a column as a flat kInt64 vector. A group that has occurred in no batch has the value
  // 0.
  Vector read_column(size_t column, TypeId type_id, uint32_t first_group, uint32_t group_count);
  // Returns the counters of `groups` in one column, and sets them to 0.
  // Precondition: the groups are distinct and below get_group_count().
  Vector take_counters(size_t column, std::span<const uint32_t> groups);
  [[nodiscard]] size_t get_byte_count() const { return counters_.capacity() * sizeof(int64_t); }

 private:
  using Counters = PooledVector<int64_t>;

  struct Addends {
    // If absent, every row adds `constant`.
    std::shared_ptr<const void> values;
    int64_t constant = 0;
  };

  void resize_groups(uint32_t group_count);
  void add_run(uint32_t group, uint32_t begin_row, uint32_t end_row);
  // Sets `last_rows_` and returns true if the rows form long runs of equal groups.
  bool try_find_runs(const GroupedRows& rows);
  void scatter_addends(const GroupedRows& rows);

  std::vector<Addends> addends_;
  // The column count, padded to a whole vector.
  size_t stride_ = 0;
  uint32_t group_count_ = 0;
  Counters counters_;

  // Several zeroed copies of the counters, for a batch with few groups. Its rows are spread over
  // the copies, so that successive additions do not wait for each other.
  Counters replicas_;
  Counters zeros_;
  Counters ones_;
  // The last row of each run of equal groups in the current batch.
  std::vector<uint32_t> last_rows_;
};

}  // namespace mpp

#pragma once

#include <memory>
#include <optional>

#include "execution/aggregate/partitioned_table.h"
#include "execution/aggregate/range_aggregation.h"

namespace mpp {

// The groups of one thread, in memory. It is filled first and then read.
//
// They start in a PartitionedTable, and move to a RangeAggregation if rows arrive in sorted runs.
// They move back for good when that refuses a batch.
class GroupTable {
 public:
  // The arguments outlive the table.
  GroupTable(const Aggregation& aggregation, SharedPartitionScheme* shared_scheme);

  void add_batch(const Batch& batch);
  // Aggregates the buffered rows.
  void merge_buffered_rows();
  // Merges sorted runs if that may halve their size. Returns whether it did.
  bool try_merge_runs();
  // Moves all groups to a ResultBuffer, unless they are in one, and returns it. Only its readers
  // and read_results() may follow. Precondition: there are groups, and
  // PartitionScheme::supports_aggregation().
  ResultBuffer& buffer_groups();
  [[nodiscard]] bool has_buffer() const {
    return !ranges_ && lookup_table_->get_buffer() != nullptr;
  }

  // A lower bound, which is exact after merge_buffered_rows(). Without keys it is always 1.
  [[nodiscard]] uint64_t get_group_count() const {
    return std::max(range_group_count_, ranges_ ? 0 : lookup_table_->get_group_count());
  }
  // An upper bound.
  [[nodiscard]] uint64_t get_max_group_count() const {
    return ranges_ ? ranges_->get_buffered_row_count() : lookup_table_->get_max_group_count();
  }
  [[nodiscard]] uint64_t get_input_row_count() const { return input_row_count_; }
  [[nodiscard]] size_t get_byte_count() const;
  // Sets `results` to the next groups, at most `max_row_count`. Returns false after the last one.
  bool read_results(Batch& results, uint32_t max_row_count = kBatchRowCount) {
    return ranges_ ? ranges_->read_results(results, max_row_count)
                   : lookup_table_->read_results(results, max_row_count);
  }

 private:
  // Returns whether it has added `batch`.
  bool try_start_ranges(const Batch& batch);
  void add_results(const Batch& results);

  const Aggregation& aggregation_;
  SharedPartitionScheme* shared_scheme_;
  // Set once the groups have moved. Input rows are then converted to results.
  std::optional<Aggregation> merging_aggregation_;
  // Exactly one of these two is set.
  std::unique_ptr<PartitionedTable> lookup_table_;
  std::unique_ptr<RangeAggregation> ranges_;
  // A lower bound of the groups that `ranges_` has or had.
  uint64_t range_group_count_ = 0;
  uint64_t input_row_count_ = 0;
  uint64_t next_check_group_count_;
};

struct BudgetedTable {
  BudgetedTable(const Aggregation& aggregation, MemoryBudget& budget,
                SharedPartitionScheme* shared_scheme = nullptr)
      : table(aggregation, shared_scheme), reservation(budget) {}

  // Returns false if the table should be emptied to stay within the budget.
  bool add_batch(const Batch& batch);

  GroupTable table;
  MemoryReservation reservation;
};

}  // namespace mpp

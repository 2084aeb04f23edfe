#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "execution/aggregate/aggregation_table.h"
#include "execution/aggregate/partitioned_rows.h"

namespace mpp {

// The groups of one thread, in memory. It is filled first and then read.
//
// It starts as one AggregationTable. If that outgrows the CPU cache and rows visit it at random,
// rows are buffered by partition instead, and each partition is aggregated while it is cached.
class PartitionedTable {
 public:
  // `aggregation` outlives the table.
  explicit PartitionedTable(const Aggregation& aggregation);

  // See AggregationTable::expect_input().
  void expect_input(uint64_t row_count, uint32_t group_count) {
    single_table_->expect_input(row_count, group_count);
  }
  void add_batch(const Batch& batch);
  // Aggregates the buffered rows.
  void merge_buffered_rows();

  // A lower bound, which is exact after merge_buffered_rows(). Without keys it is always 1.
  [[nodiscard]] uint64_t get_group_count() const;
  [[nodiscard]] uint64_t get_input_row_count() const { return input_row_count_; }
  [[nodiscard]] size_t get_byte_count() const;
  [[nodiscard]] size_t get_buffered_byte_count() const {
    return partitions_ ? partitions_->rows.get_byte_count() : 0;
  }
  // Sets `results` to the next groups, at most `max_row_count`. Returns false after the last one.
  bool read_results(Batch& results, uint32_t max_row_count = kBatchRowCount);

 private:
  static constexpr uint32_t kPartitionCount = PartitionedRows::kPartitionCount;

  // Selects the partition by bits of one integer key. A partition then has a narrow range of that
  // key, which may fit an array, and the results are roughly sorted, which shrinks their encoding.
  struct KeyBits {
    size_t key_index;
    uint32_t shift;
  };

  struct Partitions {
    // Merges results in which interned keys are replaced by their ids.
    Aggregation aggregation;
    // By key; null unless it is interned.
    std::vector<std::unique_ptr<KeyEncoder>> key_encoders;
    // By key: the bounds of all rows so far, or min > max unless it is a plain integer.
    std::vector<IntegerRange> key_ranges;
    // If absent, the hash of all keys selects the partition.
    std::optional<KeyBits> key_bits;
    PartitionedRows rows;
    std::array<std::unique_ptr<AggregationTable>, kPartitionCount> tables;
    size_t table_byte_count = 0;
    uint64_t group_count = 0;
    // Of the table that was last filled for the first time.
    uint32_t expected_group_count = 0;
    uint32_t next_result_index = 0;
  };

  [[nodiscard]] bool needs_partitions(const Batch& batch);
  void create_partitions();
  [[nodiscard]] Mask compute_partition_indexes(const Batch& results) const;
  void add_results(const Batch& results);
  void merge_partition(uint32_t partition_index, const Batch* extra_results = nullptr);

  const Aggregation& aggregation_;
  // Exactly one of these two is set.
  std::optional<AggregationTable> single_table_;
  std::unique_ptr<Partitions> partitions_;
  uint64_t input_row_count_ = 0;
  // When needs_partitions() last looked at the table.
  uint64_t checked_row_count_ = 0;
  uint32_t checked_group_count_ = 0;
};

struct BudgetedTable {
  BudgetedTable(const Aggregation& aggregation, MemoryBudget& budget)
      : table(aggregation), reservation(budget) {}

  // Returns false if the table should be emptied to stay within the budget.
  bool add_batch(const Batch& batch);

  PartitionedTable table;
  MemoryReservation reservation;
};

}  // namespace mpp

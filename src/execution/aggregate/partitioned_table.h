#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "execution/aggregate/aggregation_table.h"
#include "execution/aggregate/dense_table.h"
#include "execution/aggregate/partitioned_rows.h"

namespace mpp {

// Groups in lookup tables, for rows in any order. It is filled first and then read.
//
// It starts as one AggregationTable. If that outgrows the CPU cache and rows visit it at random,
// rows are buffered by partition instead, and each partition is aggregated while it is cached.
// Sums by one integer key of a moderate range move to a DenseTable much earlier: one for all rows
// if it is small, else one that the partitions use in turn.
class PartitionedTable {
 public:
  // `aggregation` outlives the table.
  explicit PartitionedTable(const Aggregation& aggregation);

  // See AggregationTable::expect_input().
  void expect_input(uint64_t row_count, uint32_t group_count) {
    single_table_->expect_input(row_count, group_count);
    next_dense_check_group_count_ = UINT32_MAX;
  }
  void add_batch(const Batch& batch);
  // Aggregates the buffered rows.
  void merge_buffered_rows();

  // A lower bound, which is exact after merge_buffered_rows(). Without keys it is always 1.
  [[nodiscard]] uint64_t get_group_count() const;
  // An upper bound.
  [[nodiscard]] uint64_t get_max_group_count() const {
    return partitions_ ? input_row_count_ : get_group_count();
  }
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
    // Set while a DenseTable can merge all rows so far. `tables` is then empty.
    std::optional<DenseFormat> dense_format;
    // If set, it has all rows and none are buffered.
    std::optional<DenseTable> unpartitioned_table;
    // Has the partition that is being read.
    std::optional<DenseTable> result_table;
    PartitionedRows rows;
    // The part of `rows` that a DenseTable has already merged.
    size_t merged_byte_count = 0;
    std::array<std::unique_ptr<AggregationTable>, kPartitionCount> tables;
    size_t table_byte_count = 0;
    uint64_t group_count = 0;
    // Of the table that was last filled for the first time.
    uint32_t expected_group_count = 0;
    uint32_t next_result_index = 0;
  };

  [[nodiscard]] bool needs_partitions(const Batch& batch);
  // Returns the range of the key in `batch` if a DenseTable should take over.
  [[nodiscard]] std::optional<IntegerRange> find_dense_key_range(const Batch& batch);
  void create_partitions(std::optional<IntegerRange> dense_key_range);
  // Creates none if it would be too large. Precondition: there is a dense format.
  void create_unpartitioned_table(IntegerRange key_range, uint64_t margin_divisor);
  [[nodiscard]] Mask compute_partition_indexes(const Batch& results) const;
  void add_results(const Batch& results);
  void store_results(const Batch& results);
  // Returns a table for one partition at a time. Returns nullopt, now and on later calls, if the
  // rows do not qualify.
  std::optional<DenseTable> create_dense_table();
  void merge_dense_partitions(DenseTable& table);
  void move_partition(uint32_t partition_index, DenseTable& table);
  bool read_dense_results(Batch& results, uint32_t max_row_count);
  void merge_partition(uint32_t partition_index, const Batch* extra_results = nullptr);

  const Aggregation& aggregation_;
  // Exactly one of these two is set.
  std::optional<AggregationTable> single_table_;
  std::unique_ptr<Partitions> partitions_;
  uint64_t input_row_count_ = 0;
  // When needs_partitions() last looked at the table.
  uint64_t checked_row_count_ = 0;
  uint32_t checked_group_count_ = 0;
  uint32_t next_dense_check_group_count_;
};

}  // namespace mpp

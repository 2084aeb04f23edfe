#pragma once

#include <memory>
#include <optional>

#include "execution/aggregate/aggregation_table.h"
#include "execution/aggregate/result_buffer.h"

namespace mpp {

// Groups for rows in any order. It is filled first and then read.
//
// It starts as one AggregationTable. If that outgrows the CPU cache and rows visit it at random,
// its groups and all later rows go to a ResultBuffer. Sums by one integer key of a moderate range
// move there much earlier.
class PartitionedTable {
 public:
  // The arguments outlive the table. Without `shared_scheme`, it has a scheme of its own.
  PartitionedTable(const Aggregation& aggregation, SharedPartitionScheme* shared_scheme);

  void add_batch(const Batch& batch);
  // Aggregates the buffered rows.
  void merge_buffered_rows();
  // Adds `results` of the same aggregation to the buffer. Precondition: add_batch() has not been
  // called, and PartitionScheme::supports_aggregation().
  void buffer_results(const Batch& results);
  // Returns null while there is none.
  [[nodiscard]] ResultBuffer* get_buffer() const { return buffer_.get(); }

  // A lower bound, which is exact after merge_buffered_rows(). Without keys it is always 1.
  [[nodiscard]] uint64_t get_group_count() const;
  // An upper bound.
  [[nodiscard]] uint64_t get_max_group_count() const {
    return buffer_ ? input_row_count_ : get_group_count();
  }
  [[nodiscard]] size_t get_byte_count() const {
    return buffer_ ? buffer_->get_byte_count() : single_table_->get_byte_count();
  }
  // Sets `results` to the next groups, at most `max_row_count`. Returns false after the last one.
  bool read_results(Batch& results, uint32_t max_row_count = kBatchRowCount);

 private:
  [[nodiscard]] bool needs_partitions(const Batch& batch);
  // Returns the range of the key in `batch` if a DenseTable should take over.
  [[nodiscard]] std::optional<IntegerRange> find_dense_key_range(const Batch& batch);
  void create_buffer(const Batch& sample, std::optional<IntegerRange> dense_key_range);
  void move_groups_to_buffer(std::optional<IntegerRange> dense_key_range);

  const Aggregation& aggregation_;
  SharedPartitionScheme* shared_scheme_;
  // Exactly one of these two is set.
  std::optional<AggregationTable> single_table_;
  std::unique_ptr<ResultBuffer> buffer_;
  std::optional<ResultBuffer::Reader> reader_;
  uint64_t input_row_count_ = 0;
  // When the buffer was created or last merged.
  uint64_t known_group_count_ = 0;
  // When needs_partitions() last looked at the table.
  uint64_t checked_row_count_ = 0;
  uint32_t checked_group_count_ = 0;
  uint32_t next_dense_check_group_count_;
};

}  // namespace mpp

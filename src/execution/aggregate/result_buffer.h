#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "execution/aggregate/dense_table.h"
#include "execution/aggregate/partition_scheme.h"
#include "execution/aggregate/partitioned_rows.h"

namespace mpp {

// Results that remain to be merged, as packed rows in partitions that each fit the CPU cache. One
// thread fills it; any number then read it, each with a Reader.
//
// Sums by one integer key of a moderate range are merged in a DenseTable: one for all rows if it is
// small, else one that the partitions use in turn.
class ResultBuffer {
 public:
  class Reader;

  static constexpr size_t kMaxDensePartitionBytes = 5 << 20;

  // With `dense_key_range`, the rows start in one DenseTable if it is small.
  ResultBuffer(std::shared_ptr<PartitionScheme> scheme, const Batch& sample,
               std::optional<IntegerRange> dense_key_range);

  void add_results(Batch results);
  // Packs later rows regardless of the ranges of the earlier ones.
  void reset_layout() { rows_.reset_layout(); }
  // Merges the rows if they have grown much since the last time, and one partition shows that this
  // frees memory. The caller must hold no mutex.
  void limit_size();
  // Leaves one row per group, and returns their number. The caller must hold no mutex.
  uint64_t merge_rows();
  // Moves the rows of a DenseTable for all keys to the partitions.
  void partition_all_rows();
  [[nodiscard]] bool has_same_scheme(const ResultBuffer& other) const {
    return scheme_ == other.scheme_;
  }
  // Takes all rows of `other`. Precondition: has_same_scheme().
  void take_rows(ResultBuffer& other);

  [[nodiscard]] size_t get_byte_count() const;
  [[nodiscard]] size_t get_max_reader_count() const {
    return unpartitioned_table_ ? 1 : PartitionedRows::kPartitionCount;
  }

 private:
  // Merges one partition at a time.
  class Merger {
   public:
    explicit Merger(ResultBuffer& buffer);

    [[nodiscard]] bool is_dense() const { return dense_table_.has_value(); }
    void open_partition(uint32_t partition_index);
    // Returns false after the last group of the open partition. The interned keys are ids.
    bool read_results(Batch& results, uint32_t max_row_count);

   private:
    void fill_table(PartitionedRows::Blocks blocks);

    ResultBuffer& buffer_;
    std::optional<DenseTable> dense_table_;
    std::optional<AggregationTable> table_;
    // Has the rest of the open partition, if that was too large for one table.
    PartitionedRows subpartitions_;
    uint32_t subpartition_count_ = 0;
    // Of the last table.
    double groups_per_row_ = 1;
  };

  // Creates none if it would be too large. Precondition: there is a dense format.
  void create_unpartitioned_table(IntegerRange key_range, uint64_t margin_divisor);
  void store_results(const Batch& results);
  // Returns the number of groups.
  uint64_t merge_partition(Merger& merger, uint32_t partition_index);
  void decode_keys(Batch& results);

  const std::shared_ptr<PartitionScheme> scheme_;
  // These two are by key. A range covers all rows so far; it is empty unless the key is an integer.
  std::vector<std::optional<DictionaryInterner>> interners_;
  std::vector<IntegerRange> key_ranges_;
  // Set while a DenseTable can merge all rows so far.
  std::optional<DenseFormat> dense_format_;
  // If set, it has all rows.
  std::optional<DenseTable> unpartitioned_table_;
  PartitionedRows rows_;
  // The size of `rows_` when limit_size() last acted.
  size_t checked_byte_count_ = 0;
  uint64_t added_row_count_ = 0;

  std::atomic<uint32_t> next_read_partition_ = 0;
  std::once_flag dictionaries_flag_;
  // By key: the interned values, or null.
  std::vector<std::shared_ptr<const Vector>> dictionaries_;
};

// Each group is returned by one reader. No rows may be added once a reader exists.
class ResultBuffer::Reader {
 public:
  explicit Reader(ResultBuffer& buffer) : buffer_(buffer) {}

  // Sets `results` to the next groups, at most `max_row_count`. Returns false after the last one.
  bool read_results(Batch& results, uint32_t max_row_count);

 private:
  ResultBuffer& buffer_;
  std::optional<Merger> merger_;
};

}  // namespace mpp

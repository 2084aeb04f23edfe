#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "execution/aggregate/group_table.h"
#include "execution/containers/batch_buffer.h"
#include "execution/spill_file.h"

namespace mpp {

// Rows or results that remain to be aggregated, in memory or on disk. Any thread may add batches;
// one thread then reads them.
class ResultPartition {
 public:
  ResultPartition(const OperatorContext& context, uint32_t level)
      : context_(context), level_(level), reservation_(context.memory_budget) {}

  // Keeps the batch in memory if `may_retain` is set and the budget allows.
  void add_batch(Batch batch, bool may_retain);
  // Removes a batch. Returns false if there is none.
  bool read_batch(Batch& batch);
  // The number of times that these rows have been partitioned.
  [[nodiscard]] uint32_t get_level() const { return level_; }
  // These include the rows that have been read.
  [[nodiscard]] size_t get_added_row_count() const { return added_row_count_; }
  [[nodiscard]] size_t get_added_byte_count() const { return added_byte_count_; }

 private:
  OperatorContext context_;
  uint32_t level_;
  std::atomic<size_t> added_row_count_ = 0;
  std::atomic<size_t> added_byte_count_ = 0;
  Mutex mutex_;
  std::deque<Batch> batches_ ABSL_GUARDED_BY(mutex_);
  MemoryReservation reservation_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<SpillFile> file_ ABSL_GUARDED_BY(mutex_);
  bool is_file_rewound_ ABSL_GUARDED_BY(mutex_) = false;
};

// Splits rows by the hash of their keys, so that each partition can be merged on its own.
class PartitionSet {
 public:
  static constexpr uint32_t kBitsPerLevel = 5;
  static constexpr uint32_t kPartitionCount = 1 << kBitsPerLevel;
  // The top 16 bits of the hash select the shard, which leaves 48 for partitioning.
  static constexpr uint32_t kMaxLevel = 48 / kBitsPerLevel;

  // The partitions have `level`, which is from 1 to kMaxLevel.
  PartitionSet(const OperatorContext& context, std::vector<size_t> key_indexes, uint32_t level);

  // Returns whether `buffer` has enough rows to give each partition a batch.
  static bool is_full(const BatchBuffer& buffer);
  // Thread-safe.
  void add_rows(const Batch& rows, bool may_retain);
  // Reads all results of `table`. Thread-safe.
  void add_results(GroupTable& table, bool may_retain);
  std::vector<std::unique_ptr<ResultPartition>> release_partitions() {
    return std::move(partitions_);
  }

 private:
  std::vector<size_t> key_indexes_;
  uint32_t level_;
  std::vector<std::unique_ptr<ResultPartition>> partitions_;
};

}  // namespace mpp

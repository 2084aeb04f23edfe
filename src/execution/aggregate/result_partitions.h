#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "execution/aggregate/group_table.h"
#include "execution/spill_file.h"

namespace mpp {

// Results of aggregation tables that remain to be merged, in memory or on disk. Any thread may add
// batches; one thread then reads them.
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

 private:
  OperatorContext context_;
  uint32_t level_;
  Mutex mutex_;
  std::deque<Batch> batches_ ABSL_GUARDED_BY(mutex_);
  MemoryReservation reservation_ ABSL_GUARDED_BY(mutex_);
  std::unique_ptr<SpillFile> file_ ABSL_GUARDED_BY(mutex_);
  bool is_file_rewound_ ABSL_GUARDED_BY(mutex_) = false;
};

// Splits results by the hash of their keys, so that each partition can be merged on its own.
class PartitionSet {
 public:
  static constexpr uint32_t kBitsPerLevel = 5;
  static constexpr uint32_t kPartitionCount = 1 << kBitsPerLevel;
  // The top 16 bits of the hash select the shard, which leaves 48 for partitioning.
  static constexpr uint32_t kMaxLevel = 48 / kBitsPerLevel;

  // The partitions have `level`, which is from 1 to kMaxLevel.
  PartitionSet(const OperatorContext& context, uint32_t level);

  // Reads all results of `table`. Thread-safe.
  void add_results(GroupTable& table, bool may_retain);
  std::vector<std::unique_ptr<ResultPartition>> release_partitions() {
    return std::move(partitions_);
  }

 private:
  size_t key_count_;
  uint32_t level_;
  std::vector<std::unique_ptr<ResultPartition>> partitions_;
};

}  // namespace mpp

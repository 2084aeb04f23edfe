#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <optional>

#include "common/worker_pool.h"
#include "storage/table/compaction.h"

namespace mpp {

// Runs cleanup and merges in the background. Thread-safe.
class Compactor {
 public:
  // Large merges run only in the shards for which `may_run_large_merges` holds, except in VACUUM.
  // They hold at most `write_buffer_bytes` of decoded rows together.
  Compactor(NodeStore& store, const SegmentBuilder& builder, uint64_t write_buffer_bytes,
            size_t core_count, std::function<bool(ShardId)> may_run_large_merges);

  // Call after each write or commit; every few calls start the merges of small segments.
  void note_change();
  // Call when a query starts; large merges pause only while there are queries or changes.
  void note_query() { last_request_time_ = Clock::now(); }
  // Call after the coverage has changed; starts cleanup and all merges.
  void start_maintenance();
  // Makes the periodic merges sort the storage by schema.order_by.
  void adopt_design(const TableSchema& schema);
  // Cleans and merges the storage as far as possible, then calls `done`. A shard for which
  // `is_follower` holds gets only the small merges, because it adopts its leader's large ones.
  void vacuum_storage(const TableSchema& schema, std::function<bool(ShardId)> is_follower,
                      std::function<void(std::optional<ErrorInfo>)> done);
  [[nodiscard]] uint64_t get_max_merge_bytes() const { return max_merge_bytes_; }
  // Waits for the running merges. No other starts.
  void stop();

 private:
  using Clock = std::chrono::steady_clock;
  class MergeTimer;

  // Returns false if there was nothing to merge. Throws if the merge fails.
  bool merge_once(TableId table_id, const MergePolicy& policy);
  void merge_tables(std::vector<TableId> table_ids, const MergePolicy& policy);
  std::vector<TableId> list_tables(std::span<const StorageId> storage_ids = {});
  void vacuum_table(TableId table_id, const MergePolicy& policy);
  void clean_up();
  // Waits until next_large_merge_time_, unless a VACUUM is pending or the compactor is stopped.
  void await_large_merge_time() const;
  // See PaceMergePart. Throws if the compactor is stopped.
  void pace_large_merge(absl::FunctionRef<void()> build_part);

  NodeStore& store_;
  const SegmentBuilder& builder_;
  const uint64_t max_merge_bytes_;
  const std::function<bool(ShardId)> may_run_large_merges_;
  // Held for a whole cleanup, and taken before the store's lock.
  Mutex cleanup_mutex_;
  std::atomic<uint64_t> change_count_ = 0;
  std::atomic<Clock::time_point> last_request_time_;
  std::atomic<bool> is_small_merge_queued_ = false;
  std::atomic<bool> is_cleanup_queued_ = false;
  std::atomic<bool> is_large_merge_queued_ = false;
  std::atomic<size_t> vacuum_count_ = 0;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<Clock::time_point> next_large_merge_time_;
  // Runs the large merges of several tables, and the parts of each.
  ParallelRunner large_merge_runner_;
  WorkerPool small_merge_thread_{"mpp-merge", 1};
  WorkerPool large_merge_thread_{"mpp-compact", 1};
};

}  // namespace mpp

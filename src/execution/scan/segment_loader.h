#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "common/worker_pool.h"
#include "storage/encoding/encoded_column.h"
#include "storage/segment.h"

namespace mpp {

// The chunks of one column in row groups [begin_group, end_group).
struct ChunkRange {
  std::shared_ptr<const EncodedColumn> column;
  uint32_t begin_group = 0;
  uint32_t end_group = 0;
};

// What one scan needs from disk before it reads one segment.
struct SegmentLoad {
  // Keeps the file alive.
  std::shared_ptr<const Segment> segment;
  std::vector<ChunkRange> ranges;
  // Whether output columns are on disk and not in `ranges`, because few row groups have matched.
  bool omits_output_columns = false;
  std::atomic<bool> is_finished = false;

  // Starts the reads without waiting for them.
  void prefetch_ranges() const;
};

// A data node's threads that wait for the disk in place of its executor threads. Thread-safe.
class SegmentLoader {
 public:
  explicit SegmentLoader(size_t thread_count)
      : thread_count_(thread_count), threads_("mpp loader", thread_count) {}

  // Reads the ranges, sets `is_finished` and calls `wake`, unless `load` has expired by its turn.
  // A failed read is left for the scan to report.
  void submit_load(std::weak_ptr<SegmentLoad> load, std::function<void()> wake);

  // Returns whether loads are waiting for a thread.
  [[nodiscard]] bool has_backlog() const { return unfinished_load_count_ > thread_count_; }
  // Drops the queued loads, and waits for the running ones.
  void stop() { threads_.stop(); }

  // Records that a scan has reached a segment that is not in memory.
  void report_position(StorageId storage_id, size_t segment_index);
  // Returns the segment at which a new scan should start to share the reads of a running one, or 0.
  [[nodiscard]] size_t find_start_position(StorageId storage_id, size_t segment_count);

 private:
  struct Position {
    size_t segment_index = 0;
    std::chrono::steady_clock::time_point expiry_time;
  };

  const size_t thread_count_;
  std::atomic<size_t> unfinished_load_count_ = 0;
  std::mutex mutex_;
  absl::flat_hash_map<StorageId, Position> positions_;
  WorkerPool threads_;
};

}  // namespace mpp

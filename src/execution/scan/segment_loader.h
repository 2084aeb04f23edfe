#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/mutex.h"
#include "common/worker_pool.h"
#include "execution/scan/row_group_lookup.h"
#include "storage/segment.h"

namespace mpp {

// Row groups [begin_group, end_group) of one of a scan's segments.
struct Morsel {
  size_t segment_index = 0;
  uint32_t begin_group = 0;
  uint32_t end_group = 0;
};

// What a scan needs from one segment's file before it reads `morsel`.
struct SegmentLoad {
  Morsel morsel;
  std::shared_ptr<const Segment> segment;
  // The unpruned row groups, as pairs of a begin and an end.
  std::vector<std::pair<uint32_t, uint32_t>> group_ranges;
  std::vector<ColumnSchema> columns;
  bool includes_output_columns = false;
  // Set by the loader. These pointers keep the loaded columns in the cache.
  std::vector<std::shared_ptr<const EncodedColumn>> loaded_columns;
};

// Returns a copy of `load` that lets the cache evict its columns, or null if `load` is null.
inline std::shared_ptr<const SegmentLoad> make_unpinned_load(const SegmentLoad* load) {
  if (load == nullptr) return nullptr;
  const auto copy = std::make_shared<SegmentLoad>(*load);
  copy->loaded_columns.clear();
  return copy;
}

// Reads segment files for all scans of a data node, so that executor threads do not wait for the
// disk. Scans accept their segments in any order, so the loader next reads the segment whose
// waiting scans have the highest total weight (see README.md), and one read serves them all.
// Thread-safe.
class SegmentLoader {
 public:
  // The loader's state of one scan.
  struct Client;

  // For `filter_scan_count`, see RowGroupFilterBuilder.
  explicit SegmentLoader(size_t thread_count, uint32_t filter_scan_count = 0)
      : thread_count_(thread_count),
        filter_builder_(threads_, filter_scan_count),
        threads_("mpp loader", thread_count) {}

  // It runs on the loader's threads.
  [[nodiscard]] RowGroupFilterBuilder& get_filter_builder() { return filter_builder_; }

  // `wake` is called when a load has finished. It may be called after remove_client().
  std::shared_ptr<Client> add_client(std::function<void()> wake);
  // Drops the client's loads.
  void remove_client(const std::shared_ptr<Client>& client);
  // `unexamined_count` is the number of further segments that the scan may come to need, and
  // `reader_count` that of its threads. A failed read is left for the scan to repeat and report.
  void submit_load(const std::shared_ptr<Client>& client, SegmentLoad load, size_t unexamined_count,
                   size_t reader_count);
  std::optional<SegmentLoad> take_finished_load(Client& client);
  // Returns whether a scan waits for the segment.
  [[nodiscard]] bool is_segment_requested(const Segment& segment) const;
  [[nodiscard]] bool has_requests() const;
  [[nodiscard]] bool is_reading() const;
  // Returns the number of scans that wait for a load and have no finished one.
  [[nodiscard]] uint32_t count_waiting_scans() const;
  // Drops the queued loads, and waits for the running ones.
  void stop();

 private:
  using Clock = std::chrono::steady_clock;
  struct Request {
    std::shared_ptr<Client> client;
    SegmentLoad load;
  };

  void run_loads();
  void start_worker() MPP_REQUIRES(mutex_);
  std::vector<Request> take_best_requests(bool is_reading_ahead) MPP_REQUIRES(mutex_);
  [[nodiscard]] size_t count_pinned_bytes() const MPP_REQUIRES(mutex_);
  void unpin_stalled_loads(Clock::time_point now) MPP_REQUIRES(mutex_);

  const size_t thread_count_;
  mutable Mutex mutex_;
  size_t worker_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<std::shared_ptr<Client>> clients_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<const Segment*, std::vector<Request>> requests_ ABSL_GUARDED_BY(mutex_);
  RowGroupFilterBuilder filter_builder_;
  WorkerPool threads_;
};

}  // namespace mpp

#pragma once

#include <vector>

#include "common/mutex.h"
#include "execution/scan/segment_loader.h"
#include "execution/scan/segment_pruning.h"

namespace mpp {

inline constexpr uint32_t kMorselGroupCount = 8;

// Hands out the row groups of a scan's segments. A reader that finds chunks missing from memory
// gives its row groups back, and they are handed out again once they are loaded. Thread-safe.
class MorselQueue {
 public:
  // With `is_reversed`, the morsels of each segment are handed out from its end.
  MorselQueue(std::vector<ScanSegment> segments, BackgroundReads background_reads,
              bool is_reversed);
  MorselQueue(const MorselQueue&) = delete;
  MorselQueue& operator=(const MorselQueue&) = delete;
  ~MorselQueue();

  // Rotates the segments so that the scan starts where others are reading from the disk. Call it
  // before any other method.
  void join_running_scans();
  [[nodiscard]] const std::vector<ScanSegment>& get_segments() const { return segments_; }
  void add_reader() { ++reader_count_; }
  // Sets `load` to the finished load that the morsel is a part of, or to null. Returns kBlocked if
  // the scan must wait for the loader.
  ReadResult pop_morsel(Morsel& morsel, std::shared_ptr<const SegmentLoad>& load,
                        uint32_t max_group_count = kMorselGroupCount);
  // Extends `morsel` by the adjacent row groups of its segment that are not yet handed out.
  void take_remaining_groups(Morsel& morsel);
  [[nodiscard]] bool has_loader() const { return background_reads_.loader != nullptr; }
  // Precondition: has_loader().
  [[nodiscard]] SegmentLoader& get_loader() const { return *background_reads_.loader; }
  [[nodiscard]] bool is_loader_reading() const {
    return has_loader() && background_reads_.loader->is_reading();
  }
  // Precondition: has_loader().
  void defer_morsel(SegmentLoad load);
  // Lets the cache evict the columns of the load whose morsels are being handed out.
  void unpin_load();

 private:
  ReadResult start_next_range() MPP_REQUIRES(mutex_);

  std::vector<ScanSegment> segments_;
  const BackgroundReads background_reads_;
  const bool is_reversed_;
  std::atomic<size_t> reader_count_ = 0;

  Mutex mutex_;
  size_t next_segment_index_ ABSL_GUARDED_BY(mutex_) = 0;
  // The row groups that are being handed out, and their load.
  Morsel range_ ABSL_GUARDED_BY(mutex_);
  std::shared_ptr<const SegmentLoad> range_load_ ABSL_GUARDED_BY(mutex_);
  // Null until a morsel is deferred.
  std::shared_ptr<SegmentLoader::Client> client_ ABSL_GUARDED_BY(mutex_);
  size_t deferred_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t max_deferred_count_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp

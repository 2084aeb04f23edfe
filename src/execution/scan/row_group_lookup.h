#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "common/worker_pool.h"
#include "execution/scan/scan_filter.h"
#include "storage/row_group_filters.h"

namespace mpp {

// Builds the RowGroupFilters that lookups have shown to be worth it, one at a time. Thread-safe.
class RowGroupFilterBuilder {
 public:
  // Filters are built once lookups have read a segment's column `scan_count` times in vain, or
  // never if that is 0. `threads` must stop before the builder is destroyed.
  RowGroupFilterBuilder(WorkerPool& threads, uint32_t scan_count)
      : threads_(threads), scan_count_(scan_count) {}

  [[nodiscard]] bool is_enabled() const { return scan_count_ > 0; }
  // Records that a lookup has read a row group of `column` without finding a key.
  void count_miss(const VisibleSegment& visible, const ColumnSchema& column,
                  const std::shared_ptr<const RowGroupFilters>& filters);

 private:
  struct Request {
    // A waiting request does not keep the file of a replaced segment.
    std::weak_ptr<const Segment> segment;
    ColumnSchema column;
    std::shared_ptr<const RowGroupFilters> filters;
  };

  void build_next_filters();

  WorkerPool& threads_;
  const uint32_t scan_count_;
  Mutex mutex_;
  // The first is running.
  std::deque<Request> requests_ ABSL_GUARDED_BY(mutex_);
};

// One reader's use of RowGroupFilters for a filter that passes only a few keys.
class RowGroupLookup {
 public:
  static bool supports_filter(const FilterDefinition& filter);

  // Precondition: supports_filter(filter).
  RowGroupLookup(const ScanOperator& scan, const FilterDefinition& filter,
                 RowGroupFilterBuilder& builder);

  [[nodiscard]] const FilterDefinition& get_filter() const { return filter_; }
  // Removes from `groups` the row groups of the new segment that have none of the keys.
  void begin_segment(const VisibleSegment& segment, RowGroupSet& groups);
  // Records that the filter has rejected most rows of a row group, and passed none.
  void count_miss();

 private:
  const FilterDefinition& filter_;
  const ColumnSchema& column_;
  RowGroupFilterBuilder& builder_;
  // Of the keys. Empty until they are needed.
  std::vector<uint64_t> hashes_;
  // Null if the current segment is too small for filters.
  const VisibleSegment* segment_ = nullptr;
  std::shared_ptr<const RowGroupFilters> filters_;
};

}  // namespace mpp

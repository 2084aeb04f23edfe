#pragma once

#include <queue>
#include <vector>

#include "common/mutex.h"
#include "execution/operator.h"
#include "storage/segment_tree.h"

namespace mpp {

// Tracks the best rows that a scan has emitted for a TopRowsRequirement, to tell which row groups
// cannot improve on them. Thread-safe.
class TopRowsThreshold {
 public:
  // An order key, transformed so that a lower rank sorts earlier. NULL lies outside the 64 bits.
  using Rank = Int128;

  TopRowsThreshold(const ScanOperator& scan, const TopRowsRequirement& requirement);

  // The index in ScanOperator::columns.
  [[nodiscard]] size_t get_column_index() const { return column_index_; }
  [[nodiscard]] Rank get_best_rank(const ColumnBounds& bounds) const;
  [[nodiscard]] Rank get_best_rank(BoundsList bounds) const {
    return get_best_rank(get_bounds(bounds, column_number_));
  }
  // Returns a rank that enough rows of `segments` reach, for a scan that emits all their rows.
  [[nodiscard]] Rank find_guaranteed_rank(const SegmentTree& segments) const;
  [[nodiscard]] bool is_rank_needed(Rank rank) const;
  void add_emitted_rows(const Vector& values);

 private:
  [[nodiscard]] Rank get_null_rank() const;

  const TopRowsRequirement requirement_;
  const size_t column_index_;
  const ColumnNumber column_number_;
  const bool are_ties_needed_;
  mutable Mutex mutex_;
  // The lowest ranks, at most `row_count` of them.
  std::priority_queue<Rank> ranks_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp

#pragma once

#include <absl/functional/function_ref.h>
#include <roaring/roaring.hh>

#include <memory>
#include <vector>

#include "common/shard.h"
#include "storage/column_bounds.h"
#include "storage/segment.h"

namespace mpp {

// The id of the segment's record. Segments that join a table later have higher ids.
using SegmentId = uint64_t;

// A segment as one snapshot sees it.
struct VisibleSegment {
  // Keeps the file alive. Null if the segment is hidden: the snapshot sees none of its rows.
  std::shared_ptr<const Segment> segment;
  // Positions that the snapshot does not see; null if there are none.
  std::shared_ptr<const roaring::Roaring> deleted_positions;
  ShardId shard_id = 0;
  SegmentId segment_id = 0;
  // Includes the deleted rows.
  uint32_t row_count = 0;
};

// Sums over the segments that are not hidden.
struct SegmentTotals {
  uint64_t segment_count = 0;
  uint64_t row_count = 0;
  uint64_t row_group_count = 0;

  SegmentTotals& operator+=(const SegmentTotals& other);
  SegmentTotals& operator-=(const SegmentTotals& other);
};

// The segments of a table by id, in a copy-on-write B-tree whose nodes have the united column
// bounds of their segments. A copy takes constant time, and is not affected by changes to the
// original, even on another thread. A change takes logarithmic time.
class SegmentTree {
 public:
  // Returns false only if no segment within the bounds is of interest.
  using BoundsTest = absl::FunctionRef<bool(BoundsList)>;
  // The arguments stay valid until the tree is changed or destroyed.
  using Visitor = absl::FunctionRef<void(const VisibleSegment&, BoundsList)>;

  // Precondition: the tree has no segment with that id.
  void insert_segment(VisibleSegment segment, std::vector<ColumnBounds> bounds);
  // Precondition for these two: the tree has a segment with that id.
  void replace_segment(VisibleSegment segment);
  void erase_segment(SegmentId segment_id);

  // Visits by ascending id the segments from `first_id` on whose bounds pass `test`, including
  // hidden ones.
  void visit_segments(BoundsTest test, Visitor visit, SegmentId first_id = 0) const;
  void visit_all_segments(Visitor visit) const;
  // Does nothing if the tree lacks the segment.
  void visit_segment(SegmentId segment_id, Visitor visit) const;
  [[nodiscard]] SegmentTotals get_totals() const;
  // Returns 0 if the tree is empty.
  [[nodiscard]] SegmentId get_last_id() const;

 private:
  struct Node;

  std::shared_ptr<Node> root_;
};

}  // namespace mpp

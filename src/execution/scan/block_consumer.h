#pragma once

#include "execution/scan/segment_cursor.h"
#include "storage/key_filter.h"

namespace mpp {

inline constexpr uint32_t kBlockGroupCount = 16;
inline constexpr uint32_t kBlockRowCount = kBlockGroupCount * kRowGroupRowCount;

// The writer of a task, if it aggregates the rows of the task's scan by segment, or by block. Block
// i of a segment has the positions from i * kBlockRowCount on. The scan's reader makes each call
// only after the task has passed all earlier rows to the writer.
//
// A block is complete if the scan would emit all of its rows except those in deleted_positions and
// those that the filter of a join below the consumer rejects.
class BlockConsumer {
 public:
  virtual ~BlockConsumer() = default;
  // Returns false if it needs none of the other calls from this scan.
  virtual bool try_attach_scan(const ScanOperator& scan) = 0;
  // Returns whether `filter` is from a join above the consumer, which then applies it itself.
  [[nodiscard]] virtual bool can_defer_filter(
      const std::shared_ptr<const KeyFilter>& filter) const = 0;
  // Returns whether it needs to be told of the complete blocks of the cursor's segment.
  virtual bool begin_segment(const VisibleSegment& segment, SegmentCursor& cursor) = 0;
  // Follows begin_segment() unless that segment is pruned.
  virtual void expect_rows(uint32_t max_row_count) = 0;
  // Returns true if it has the aggregates of a complete block, which the scan then skips.
  virtual bool try_add_cached_block(uint32_t block_index) = 0;
  // The rows up to the next end_block() are those of this complete block.
  virtual void begin_block(uint32_t block_index) = 0;
  // Called after each morsel.
  virtual void end_block() = 0;
};

}  // namespace mpp

#pragma once

#include "storage/table_snapshot.h"

namespace mpp {

// Appends a segment to the first shard of `table`, and sets its id and row count.
inline void append_segment(TableSnapshot& table, VisibleSegment visible,
                           std::vector<ColumnBounds> bounds = {}) {
  table.shards.resize(1);
  SegmentTree& segments = table.shards.front().segments;
  visible.segment_id = segments.get_last_id() + 1;
  visible.row_count = visible.segment->get_row_count();
  segments.insert_segment(std::move(visible), std::move(bounds));
}

}  // namespace mpp

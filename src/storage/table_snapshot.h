#pragma once

#include <roaring/roaring.hh>

#include <memory>
#include <vector>

#include "storage/key_directory.h"
#include "storage/segment.h"

namespace mpp {

struct VisibleSegment {
  // Keeps the file alive.
  std::shared_ptr<const Segment> segment;
  // Positions that the snapshot does not see; null if there are none.
  std::shared_ptr<const roaring::Roaring> deleted_positions;
};

// Exactly the rows of one table on this node that one statement sees. Immutable.
struct TableSnapshot {
  std::vector<VisibleSegment> segments;
  // Two snapshots of a storage in this process with equal, non-zero ids have the same rows.
  uint64_t content_id = 0;
  // If set, `segment_ids` has the ascending id of each of `segments`.
  std::shared_ptr<const KeyDirectories> key_directories;
  std::vector<SegmentId> segment_ids;
};

}  // namespace mpp

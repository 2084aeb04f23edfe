#pragma once

#include <roaring/roaring.hh>

#include <memory>
#include <span>
#include <vector>

#include "storage/key_directory.h"
#include "storage/segment.h"

namespace mpp {

// The shards of a storage that a statement reads on one node.
struct TableRead {
  StorageId storage_id = 0;
  std::vector<ShardReplica> replicas;
};

struct VisibleSegment {
  // Keeps the file alive.
  std::shared_ptr<const Segment> segment;
  // Positions that the snapshot does not see; null if there are none.
  std::shared_ptr<const roaring::Roaring> deleted_positions;
  ShardId shard_id = 0;
};

// Exactly the rows of one table, in one or several shards, that one statement sees. Immutable.
struct TableSnapshot {
  std::vector<VisibleSegment> segments;
  // Two snapshots of a storage in this process with equal, non-zero ids have the same rows.
  uint64_t content_id = 0;
  // If set, `segment_ids` has the ascending id of each of `segments`.
  std::shared_ptr<const KeyDirectories> key_directories;
  std::vector<SegmentId> segment_ids;
};

// Returns the union of the snapshots of one storage in different shards, with `content_id`.
std::shared_ptr<const TableSnapshot> combine_table_snapshots(
    std::span<const std::shared_ptr<const TableSnapshot>> parts, uint64_t content_id);

}  // namespace mpp

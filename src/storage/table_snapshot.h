#pragma once

#include <map>
#include <memory>
#include <vector>

#include "storage/key_directory.h"
#include "storage/segment_tree.h"
#include "storage/version_range.h"

namespace mpp {

// The shards of a storage that a statement reads on one node.
struct TableRead {
  StorageId storage_id = 0;
  std::vector<ShardReplica> replicas;
  VersionRange versions;
};

// The rows of one table in one shard that one statement sees.
struct ShardSnapshot {
  // Visits the segments that are not hidden and may have one of the flat `keys` in `column`.
  UncoveredSearches visit_key_candidates(const ColumnSchema& column, const Vector& keys,
                                         SegmentTree::Visitor visit) const;

  SegmentTree segments;
  // May be null.
  std::shared_ptr<const KeyDirectories> key_directories;
  // Identifies the rows if they are a recent committed state of the table, and is 0 otherwise.
  uint64_t content_id = 0;
  // Only in the union of several partitions: the value of kPartitionOidColumn.
  uint32_t partition_oid = 0;
  // The value of kChangeSignColumn. A change scan has one ShardSnapshot per shard and sign.
  int8_t change_sign = 1;
};

// Exactly the rows of one table, in one or several shards, that one statement sees. Immutable.
struct TableSnapshot {
  [[nodiscard]] SegmentTotals get_totals() const;
  // Returns the segments that are not hidden.
  [[nodiscard]] std::vector<VisibleSegment> list_segments() const;

  std::vector<ShardSnapshot> shards;
  // Two snapshots of a storage in this process with equal, non-zero ids have the same rows.
  uint64_t content_id = 0;
};

using TableSnapshots = std::map<CaptureKey, std::shared_ptr<const TableSnapshot>>;

}  // namespace mpp

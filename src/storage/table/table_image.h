#pragma once

// Copies of a table's state that are taken under the store's lock, and used without it. They share
// the immutable segments with the table.

#include <memory>
#include <vector>

#include "storage/table/row_locks.h"
#include "storage/table/row_versions.h"
#include "storage/table/segment_builder.h"

namespace mpp {

struct SegmentImage {
  std::shared_ptr<const StoredSegment> stored;
  // Has only committed stamps.
  RowVersions versions;
};

// All that committed transactions have left in a table.
struct TableImage {
  TableRecord record;
  std::vector<SegmentImage> segments;
  std::vector<OriginStampRecord> origin_stamps;
};

struct ReplicaImage {
  // The snapshots for which the tables have all row versions.
  LiveSnapshots coverage;
  std::vector<TableImage> tables;
};

struct SegmentRows {
  std::shared_ptr<const StoredSegment> stored;
  PositionSet positions;
};

// All that one undecided transaction has done to a table.
struct TableWrites {
  StorageId storage_id = 0;
  // The transaction's segments, each with the rows that aborted subtransactions had inserted.
  std::vector<SegmentRows> inserted_segments;
  std::vector<SegmentRows> deleted_rows;
  // Deleted rows whose next version is in another shard or table. Disjoint from deleted_rows.
  std::vector<SegmentRows> moved_rows;
  RowLocks::EncodedLocks locks;
  bool is_dropped = false;
  bool is_retired = false;
  // The storage whose files some of the inserted segments share, or 0.
  StorageId clone_source_id = 0;
};

}  // namespace mpp

#pragma once

// Control messages behind the monitoring views. None of them changes a node's state.

#include <vector>

#include "storage/schema.h"
#include "transaction/snapshot.h"

namespace mpp {

struct GetQueryProgress {};

// One running query on one node.
struct QueryProgress {
  // Of the session on the coordinator.
  int32_t pid = 0;
  uint64_t memory_bytes = 0;
  uint64_t spilled_bytes = 0;
  // Scanned or pruned.
  uint64_t finished_row_group_count = 0;
  // Of all table scans in the plan.
  uint64_t row_group_count = 0;
};

struct GetQueryProgressReply {
  std::vector<QueryProgress> queries;
};

struct GetStorageUsage {
  // Empty for all storages.
  std::vector<StorageId> storage_ids;
};

// Sums over the requested storages. A row's bytes are estimated as its segment's average.
struct GetStorageUsageReply {
  uint64_t stored_bytes = 0;
  // Deleted rows that a covered snapshot may still see.
  uint64_t retained_bytes = 0;
  // Deleted rows that none sees; the next merge of their segment removes them.
  uint64_t removable_bytes = 0;
  // The segments that are being merged, or are due for a background merge.
  uint64_t backlog_segment_count = 0;
  uint64_t backlog_bytes = 0;
  // The disk's free bytes beyond mpp.reserved_disk_space.
  uint64_t usable_bytes = 0;
};

struct GetRetainedBytes {
  DistributedSnapshot snapshot;
};

struct GetRetainedBytesReply {
  // Of the rows that the snapshot sees and a committed transaction has deleted.
  uint64_t byte_count = 0;
};

}  // namespace mpp

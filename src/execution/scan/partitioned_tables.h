#pragma once

// Scans with ScanOperator::partition_storage_ids.

#include "execution/query_execution.h"

namespace mpp {

// Makes `scan` also read the partition `storage_id`, which has the same columns.
void add_scanned_partition(ScanOperator& scan, StorageId storage_id);

// Returns the storages that must be captured for `scan`.
inline std::span<const StorageId> list_storage_ids(const ScanOperator& scan) {
  if (scan.partition_storage_ids.empty()) return {&scan.storage_id, 1};
  return scan.partition_storage_ids;
}

// Adds the union of the partitions of each such scan to `tables`, if they were captured.
void add_partitioned_tables(const QueryPlan& plan, TableSnapshots& tables);

}  // namespace mpp

#pragma once

#include <set>
#include <span>

#include "engine/replica_protocol.h"

namespace mpp {

// The tables whose parts are not the same on all replicas of a shard.
struct SplitDifferences {
  // The replicas have the same rows, and have divided them by different rules. Only a table whose
  // distribution column was dropped has segments with both rules.
  std::set<StorageId> round_robin_storage_ids;
  // The replicas had different rows before the split.
  std::set<StorageId> diverged_storage_ids;
};

// `replies` has ReplicaBuildReply::divisions of each replica.
SplitDifferences compare_divisions(std::span<const std::vector<TableDivision>> replies);

}  // namespace mpp

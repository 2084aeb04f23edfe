#pragma once

#include "engine/replication/replica_split.h"
#include "engine/replication/replication_environment.h"

namespace mpp {

// Removes the round-robin tables from `source`, and returns their rows that RowAttribution assigns
// to the recovered shard. Reads those tables from request.siblings, unless `cache` has the result,
// and calls `before_read` before each segment. Does nothing without request.possible_splits. Throws
// Error.
std::vector<TableImage> extract_attributed_tables(const ReplicationEnvironment& environment,
                                                  const RecoverReplica& request,
                                                  ReplicaImage& source, SegmentPartCache cache,
                                                  absl::FunctionRef<void()> before_read);

}  // namespace mpp

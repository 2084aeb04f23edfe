#pragma once

#include <span>

#include "engine/replica_protocol.h"

namespace mpp {

// Returns the splits that have made the shard `shard_id` from that of `source`, the oldest first,
// or nothing if it is no such part. `ranges` is ClusterLayout::bucket_ranges. Only `source` has a
// replica id in the result.
std::vector<SplitReplica> list_splits(std::span<const BucketRange> ranges, ShardReplica source,
                                      ShardId shard_id);

}  // namespace mpp

#pragma once

#include <span>

#include "engine/control/cluster_layout.h"
#include "engine/replica_protocol.h"

namespace mpp {

// Appends a SplitRecord to `layout`. `replies` has ReplicaBuildReply::divisions of each replica,
// which agree on the rules. `distributions` may repeat a table.
void record_split(ClusterLayout& layout, ShardId source_id, std::span<const SplitPart> parts,
                  std::span<const std::vector<TableDivision>> replies,
                  std::span<const StorageDistribution> distributions = {});

// Returns the splits that have made the shard `shard_id` from that of `source`, the oldest first,
// or nothing if it is no such part. Only `source` has a replica id in the result. A split without a
// record is inferred from layout.bucket_ranges.
std::vector<SplitReplica> list_splits(const ClusterLayout& layout, ShardReplica source,
                                      ShardId shard_id);

// Returns every sequence of splits that may have made the shard `shard_id` from `source_id`. The
// bucket ranges of an abandoned split equal those of a real one. No result has a replica id.
std::vector<std::vector<SplitReplica>> list_possible_splits(const ClusterLayout& layout,
                                                            ShardId source_id, ShardId shard_id);

// Returns whether `replica` was made by a split that was not published. It may have other rows of
// the round-robin tables than its shard.
bool is_abandoned_part(const ClusterLayout& layout, ShardReplica replica);

// Returns the min_replica_id of the last accepted loss after which the shard may have assigned row
// ids from before its split again, or 0.
ReplicaId find_row_id_fence(const ClusterLayout& layout, const Shard& shard);

// Returns whether the shard descends from a split without a record.
bool has_unrecorded_split(const ClusterLayout& layout, ShardId shard_id);

}  // namespace mpp

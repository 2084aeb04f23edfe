#include "execution/load/local_shards.h"

#include <algorithm>

#include "common/error.h"

namespace mpp {

LocalShards::LocalShards(const QueryPlan& plan, NodeIndex node_index)
    : plan_(plan), node_index_(node_index), buckets_(plan.shards) {
  for (const ShardRoute& route : plan.shards) {
    if (route.node_index == node_index) replicas_.push_back(route.replica);
  }
  for (const ShardRoute& route : plan.shards) {
    local_indexes_.push_back(find_index(route.replica.shard_id));
  }
}

ShardReplica LocalShards::get_locator_replica(ShardId shard_id) const {
  if (shard_id == kReplicatedShardId)
    return {shard_id, plan_.replicated_replica_ids.at(node_index_)};
  const size_t local_index = find_index(shard_id);
  if (local_index == get_count()) {
    throw_error(sqlstate::kInternalError,
                "data node {} received a row of shard {}, which it does not lead", node_index_,
                shard_id);
  }
  return replicas_[local_index];
}

size_t LocalShards::find_index(ShardId shard_id) const {
  return std::ranges::find(replicas_, shard_id, &ShardReplica::shard_id) - replicas_.begin();
}

}  // namespace mpp

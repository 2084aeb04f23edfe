#pragma once

#include <vector>

#include "execution/plan.h"

namespace mpp {

// The shards that a plan which writes has assigned to one node, their leader.
class LocalShards {
 public:
  LocalShards(const QueryPlan& plan, NodeIndex node_index);

  // Without the replicated shard.
  [[nodiscard]] size_t get_count() const { return replicas_.size(); }
  [[nodiscard]] ShardReplica get_replica(size_t local_index) const {
    return replicas_.at(local_index);
  }
  // For the shard of a row locator, which may be the replicated shard. Throws Error if the shard is
  // on another node.
  [[nodiscard]] ShardReplica get_locator_replica(ShardId shard_id) const;

  // Returns get_count() if the shard of `hash` is on another node.
  [[nodiscard]] size_t find_index_for_hash(uint64_t hash) const {
    return local_indexes_[buckets_.find_position(hash)];
  }
  // Returns get_count() if the shard is on another node, or is the replicated shard.
  [[nodiscard]] size_t find_index(ShardId shard_id) const;

 private:
  const QueryPlan& plan_;
  NodeIndex node_index_;
  BucketIndex buckets_;
  std::vector<ShardReplica> replicas_;
  // For each of QueryPlan::shards, its index in `replicas_` or else get_count().
  std::vector<uint16_t> local_indexes_;
};

}  // namespace mpp

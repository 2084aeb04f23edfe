#include "engine/replication/write_set_tracker.h"

namespace mpp {

void WriteSetTracker::fail_missing_write_sets(NodeIndex leader_node, const ErrorInfo& error) {
  for (const FollowedShard& shard : expected_shards_) {
    if (shard.leader_node == leader_node && begin_write_set(shard.replica)) {
      finish_write_set(shard.replica, error);
    }
  }
}

std::set<NodeIndex> WriteSetTracker::list_awaited_leaders() const {
  std::set<NodeIndex> leaders;
  for (const FollowedShard& shard : expected_shards_) {
    if (!states_.contains(shard.replica)) leaders.insert(shard.leader_node);
  }
  return leaders;
}

std::optional<std::vector<ReplicaFailure>> WriteSetTracker::get_result() const {
  std::vector<ReplicaFailure> failures;
  for (const FollowedShard& shard : expected_shards_) {
    const auto state = states_.find(shard.replica);
    if (state == states_.end() || !state->second.is_finished) return std::nullopt;
    if (const auto& error = state->second.error)
      failures.push_back({shard.replica.shard_id, *error});
  }
  return failures;
}

}  // namespace mpp

#include "engine/control/shard_recovery.h"

#include <algorithm>

namespace mpp {

std::optional<RecoverySource> ShardRecovery::find_source(const Shard& shard,
                                                         NodeIndex node_index) const {
  const NodeMonitor::Node& node = monitor_.get_node(node_index);
  const RemovedReplica* removed = shard.find_removed_replica(node_index);
  if (node.connection.has_invalid_disk) {
    const bool had_replica = removed != nullptr || shard.find_replica(node_index) != nullptr;
    return had_replica && !node.connection.has_empty_disk ? RecoverySource::kOldDisk
                                                          : RecoverySource::kNone;
  }
  if (!node.is_answering()) return std::nullopt;
  const ReplicaStatus* status = node.find_replica(shard.id);
  if (status == nullptr) return RecoverySource::kNone;
  if (!status->is_complete || status->replica.replica_id < shard.min_replica_id)
    return RecoverySource::kOldDisk;
  // A replica with a higher id is a copy of a listed replica that was made after the removal.
  return removed != nullptr && removed->is_current() &&
                 status->replica.replica_id >= removed->location.replica_id
             ? RecoverySource::kCurrentReplica
             : RecoverySource::kStaleReplica;
}

RecoveryState ShardRecovery::find_state(const Shard& shard, RecoverySource source) const {
  for (const ReplicaLocation replica : shard.replicas) {
    const NodeConnection& connection = monitor_.get_node(replica.node_index).connection;
    if (connection.is_up || monitor_.should_remove_replicas(replica.node_index, options_)) continue;
    return connection.is_needed_for_quorum ? RecoveryState::kNeedsQuorum : RecoveryState::kWaiting;
  }
  if (source == RecoverySource::kCurrentReplica) return RecoveryState::kRecovering;
  for (NodeIndex index = 0; index < options_.nodes.size(); ++index) {
    const NodeMonitor::Node& node = monitor_.get_node(index);
    // The node's first report may show a better copy.
    if (node.connection.is_up && !node.is_answering()) return RecoveryState::kWaiting;
  }
  return RecoveryState::kNeedsAcceptance;
}

LostShard ShardRecovery::plan_recovery(const Shard& shard,
                                       std::span<const NodeIndex> targets) const {
  LostShard plan{.shard_id = shard.id};
  std::optional<std::tuple<bool, bool, RecoverySource, int64_t, bool, bool>> best_rank;
  for (NodeIndex index = 0; index < options_.nodes.size(); ++index) {
    const RemovedReplica* removed = shard.find_removed_replica(index);
    const bool is_listed = shard.find_replica(index) != nullptr;
    const bool is_target = std::ranges::count(targets, index) > 0;
    const std::optional<RecoverySource> source = find_source(shard, index);
    if (!source) {
      if (is_listed || is_target || removed != nullptr) plan.down_nodes.push_back(index);
      continue;
    }
    const ReplicaStatus* status = monitor_.get_node(index).find_replica(shard.id);
    const bool is_accepted = shard.is_fenced() && is_listed;
    const int64_t stale_since =
        source == RecoverySource::kStaleReplica && removed != nullptr ? removed->stale_since : 0;
    const bool has_copy = source != RecoverySource::kNone;
    if (has_copy) plan.alternative_nodes.push_back(index);
    // Only its activation shows that an accepted old disk lacks the shard. Another copy then wins.
    const std::tuple rank(has_copy, is_accepted, *source, stale_since,
                          status == nullptr || !status->is_damaged, is_target);
    if (best_rank && rank <= *best_rank) continue;
    best_rank = rank;
    plan.node_index = index;
    plan.source = *source;
    plan.stale_since = stale_since;
    plan.state = is_accepted ? RecoveryState::kRecovering : find_state(shard, *source);
  }
  std::erase_if(plan.alternative_nodes, [&](NodeIndex index) {
    const RemovedReplica* removed = shard.find_removed_replica(index);
    return index == plan.node_index || plan.source == RecoverySource::kCurrentReplica ||
           (removed != nullptr && !removed->is_current() &&
            removed->stale_since <= plan.stale_since);
  });
  if (!best_rank) plan.state = std::min(find_state(shard, plan.source), RecoveryState::kWaiting);
  return plan;
}

void ShardRecovery::start_recovery(const Shard& shard, const LostShard& plan) {
  const NodeMonitor::Node& node = monitor_.get_node(plan.node_index);
  if (plan.state != RecoveryState::kRecovering || !node.is_answering() ||
      jobs_.has_job(JobKind::kRecovery, shard.id) ||
      jobs_.has_job(JobKind::kCopy, shard.id, plan.node_index) ||
      !jobs_.may_start(JobKind::kRecovery, shard.id, plan.node_index)) {
    return;
  }
  const ReplicaStatus* status = node.find_replica(shard.id);
  jobs_.start_job({.kind = JobKind::kRecovery,
                   .shard_id = shard.id,
                   .node_index = plan.node_index,
                   .recovered_replica_id = status == nullptr ? 0 : status->replica.replica_id,
                   .lost_shard = shard});
}

void ShardRecovery::accept_data_loss(const LostShard& plan) {
  environment_.log_event(fmt::format(
      "fencing the replicas of {}, because a data loss was accepted; it continues on data node "
      "\"{}\"",
      describe_shard(plan.shard_id), options_.nodes[plan.node_index].name));
  editor_.fence_shard(plan.shard_id, plan.node_index);
}

}  // namespace mpp

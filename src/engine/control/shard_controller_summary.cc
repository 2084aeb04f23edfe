// The part of ShardController that describes the published layout.

#include <algorithm>

#include "engine/control/shard_controller.h"

namespace mpp {

ControlSummary ShardController::make_summary() const {
  const ClusterLayout& layout = editor_.get_published();
  ControlSummary summary{.nodes = std::vector<NodeSummary>(options_.nodes.size()),
                         .running_job_count = jobs_.get_job_count(),
                         .last_error = jobs_.get_last_error(),
                         .is_upgrade_pending = is_upgrade_pending()};
  std::map<std::pair<ShardId, NodeIndex>, ReplicaSummary> replicas;
  const auto add_replica = [&](ShardId shard_id, NodeIndex node_index, bool is_leader,
                               ReplicaState state) {
    const ReplicaStatus* status = monitor_.get_node(node_index).find_replica(shard_id);
    replicas.try_emplace({shard_id, node_index},
                         ReplicaSummary{shard_id, node_index, is_leader, state,
                                        status == nullptr ? 0 : status->byte_count});
  };
  for (const Shard* shard : list_shards(layout.map)) {
    const std::vector<NodeIndex> targets = get_targets(layout, *shard);
    bool is_balanced = targets.size() == shard->replicas.size() &&
                       targets[0] == shard->get_leader_node() &&
                       is_fully_replicated(layout, *shard) && get_split_ranges(*shard).empty();
    if (const std::optional<LostShard> plan = plan_recovery(layout, *shard)) {
      summary.lost_shards.push_back(*plan);
      if (shard->is_fenced() || (plan->source == RecoverySource::kCurrentReplica &&
                                 plan->state != RecoveryState::kNeedsQuorum &&
                                 plan->state != RecoveryState::kNeedsAcceptance))
        add_replica(shard->id, plan->node_index, false, ReplicaState::kCopying);
      if (summary.last_error.empty() && plan->state == RecoveryState::kNeedsAcceptance) {
        summary.last_error =
            fmt::format("{} is lost while data node \"{}\" is unavailable; see mpp.lost_shards",
                        describe_shard(shard->id), options_.nodes[shard->get_leader_node()].name);
      }
    }
    for (const ReplicaLocation replica : shard->replicas) {
      is_balanced &= is_healthy(shard->id, replica);
      summary.nodes[replica.node_index].has_replaceable_replica |= std::ranges::any_of(
          shard->replicas,
          [&](ReplicaLocation other) { return other != replica && can_take_over(*shard, other); });
      const std::vector<StorageId>& storage_ids =
          get_status(shard->id, replica).unrepaired_storage_ids;
      if (summary.last_error.empty() && !storage_ids.empty()) {
        summary.last_error = fmt::format(
            "a segment file of {} is corrupt; no replica has its rows, which belong to the table "
            "with the storage id {}",
            describe_shard(shard->id), storage_ids.front());
      }
      add_replica(shard->id, replica.node_index, replica == shard->replicas[0],
                  is_missing(shard->id, replica)   ? ReplicaState::kStale
                  : is_damaged(shard->id, replica) ? ReplicaState::kDamaged
                                                   : ReplicaState::kSynchronized);
    }
    for (const NodeIndex target : targets) {
      if (shard->find_replica(target) != nullptr || target >= options_.nodes.size()) continue;
      is_balanced = false;
      add_replica(shard->id, target, false,
                  jobs_.has_job(JobKind::kCopy, shard->id, target) ? ReplicaState::kCopying
                                                                   : ReplicaState::kStale);
    }
    summary.unbalanced_shard_count += is_balanced ? 0 : 1;
  }
  // The plan does without a node whose copies keep failing, but that node should have its share.
  const bool has_failing_node =
      std::ranges::any_of(jobs_.list_failing_nodes(), [&](NodeIndex index) {
        return index < options_.nodes.size() && !options_.nodes[index].is_drained &&
               is_node_usable(index);
      });
  if (editor_.has_unpublished_changes() || has_failing_node)
    summary.unbalanced_shard_count = std::max(summary.unbalanced_shard_count, 1U);
  for (NodeIndex index = 0; index < options_.nodes.size(); ++index) {
    const NodeMonitor::Node& node = monitor_.get_node(index);
    if (!node.is_answering()) continue;
    summary.nodes[index].free_disk_bytes = node.report.free_disk_bytes;
    for (const ReplicaStatus& status : node.report.replicas) {
      add_replica(status.replica.shard_id, index, false, ReplicaState::kObsolete);
    }
  }
  for (const auto& [key, replica] : replicas) summary.replicas.push_back(replica);
  return summary;
}

}  // namespace mpp

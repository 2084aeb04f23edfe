// The part of ShardController that removes failed replicas from the map.

#include <algorithm>

#include "engine/control/shard_controller.h"

namespace mpp {

void ShardController::remove_failed_replicas(const Shard& shard) {
  const auto has_answered_since = [&](NodeIndex node_index, ControlTime time) {
    return monitor_.get_node(node_index).report_time >= time;
  };
  for (const ReplicaLocation replica : std::vector(shard.replicas)) {
    const NodeMonitor::Node& node = monitor_.get_node(replica.node_index);
    const auto remove_if_other = [&](std::string_view reason, const auto& is_successor) {
      const auto other = std::ranges::find_if(shard.replicas, is_successor);
      if (other == shard.replicas.end()) return;
      if (replica == shard.replicas[0]) editor_.change_leader(shard.id, other->node_index);
      remove_replica(shard, replica.node_index, reason);
    };
    if (monitor_.should_remove_replicas(replica.node_index, options_)) {
      // A damaged replica may take over, because it can still vote and serve its other files. The
      // removed replica keeps its files until the shard is fully replicated again.
      remove_if_other("the node is down", [&](ReplicaLocation other) {
        return has_answered_since(other.node_index, node.down_time) &&
               has_reported(shard.id, other);
      });
    } else if (node.is_stalled) {
      remove_if_other("its disk hangs", [&](ReplicaLocation other) {
        return can_take_over(shard, other) &&
               monitor_.try_confirm_removal(shard.id, replica, other);
      });
    } else if (node.is_answering() && is_damaged(shard.id, replica) &&
               std::ranges::any_of(shard.replicas, [&](ReplicaLocation other) {
                 return can_repair(shard, replica, other);
               })) {
      remove_if_other("it is damaged", [&](ReplicaLocation other) {
        return can_repair(shard, replica, other) &&
               monitor_.try_confirm_removal(shard.id, replica, other);
      });
    } else if (const auto vote =
                   missing_votes_.find({replica.node_index, {shard.id, replica.replica_id}});
               vote != missing_votes_.end() && node.is_answering() &&
               replica != shard.replicas[0] &&
               has_answered_since(shard.get_leader_node(), vote->second) &&
               has_reported(shard.id, shard.replicas[0])) {
      // Without the leader's answer, the cause may be the loss of the leader.
      if (try_replace_partitioned_leader(shard, replica)) return;
      remove_replica(shard, replica.node_index, "it did not vote");
      unreachable_followers_.emplace(replica.node_index, shard.id);
      if (node.connection.is_partition_suspected)
        cut_links_.emplace(replica.node_index, shard.get_leader_node());
    } else if (node.is_cut_off() && can_take_over(shard, shard.replicas[0]) &&
               cut_links_.contains({replica.node_index, shard.get_leader_node()}) &&
               monitor_.try_confirm_removal(shard.id, replica, shard.replicas[0])) {
      remove_replica(shard, replica.node_index, "the node is cut off from the leader");
    } else if (active_nodes_.size() == 2 && node.connection.is_partitioned) {
      // Without an eviction, each shard's first write would wait for the same link.
      remove_if_other("the node is cut off from another one", [&](ReplicaLocation other) {
        return cut_links_.contains({replica.node_index, other.node_index}) &&
               can_take_over(shard, other) &&
               !monitor_.get_node(other.node_index).connection.is_partition_suspected &&
               monitor_.try_confirm_removal(shard.id, replica, other);
      });
    }
  }
}

// A write that spans all leaders fails as long as two of them cannot reach each other, so this
// change does not wait for the open transactions, and fails them. Until the partition has lasted,
// start_leader_change() tries the same without failing any. The former leader stays listed
// until it misses a vote, because it may well reach the new one.
void ShardController::replace_cut_off_leader(const Shard& shard) {
  const NodeMonitor::Node& leader = monitor_.get_node(shard.get_leader_node());
  if (!leader.is_cut_off() || !leader.has_lasting_partition) return;
  const auto follower = std::ranges::find_if(shard.replicas, [&](ReplicaLocation replica) {
    return can_take_over(shard, replica) &&
           !monitor_.get_node(replica.node_index).connection.is_partitioned;
  });
  if (follower == shard.replicas.end()) return;
  environment_.log_event(fmt::format(
      "moving the leadership of {} from data node \"{}\", because it is cut off from another one",
      describe_shard(shard.id), options_.nodes[shard.get_leader_node()].name));
  editor_.change_leader(shard.id, follower->node_index);
  forget_missing_votes(shard.id);
}

void ShardController::forget_missing_votes(ShardId shard_id) {
  std::erase_if(missing_votes_,
                [&](const auto& entry) { return entry.first.second.shard_id == shard_id; });
}

// Removing the follower instead would leave shards on both sides of a partition, and no query could
// reach them all. The commits that wait for its vote fail, because the leader epoch changes.
// Returns false if the follower is the one to remove.
bool ShardController::try_replace_partitioned_leader(const Shard& shard, ReplicaLocation follower) {
  const NodeIndex leader_node = shard.get_leader_node();
  // The follower may still be evicted, if reads avoided its side first.
  const NodeMonitor::Node& node = monitor_.get_node(follower.node_index);
  if (!monitor_.get_node(leader_node).connection.is_partition_suspected ||
      node.connection.is_partition_suspected || node.connection.is_stopping ||
      !has_reported(shard.id, follower) || is_damaged(shard.id, follower)) {
    return false;
  }
  // The follower may have missed its vote because its machine is lost.
  if (!monitor_.try_confirm_removal(shard.id, shard.replicas[0], follower)) return true;
  editor_.change_leader(shard.id, follower.node_index);
  remove_replica(shard, leader_node, "the node is cut off from another one");
  cut_links_.emplace(leader_node, follower.node_index);
  forget_missing_votes(shard.id);
  return true;
}

void ShardController::remove_replica(const Shard& shard, NodeIndex node_index,
                                     std::string_view reason) {
  environment_.log_event(fmt::format("removing the replica of {} on data node \"{}\", because {}",
                                     describe_shard(shard.id), options_.nodes[node_index].name,
                                     reason));
  editor_.remove_replica(shard.id, node_index);
  // A lost node has remained a target only because it was listed.
  if (!planned_availabilities_.empty() &&
      planned_availabilities_[node_index] == NodeAvailability::kLost)
    planned_availabilities_.clear();
  monitor_.expire_report(node_index);
}

}  // namespace mpp

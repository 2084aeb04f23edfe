#include "engine/control/shard_recovery.h"

#include <algorithm>

#include "engine/control/split_history.h"

namespace mpp {

// Nothing stores or forwards the request, and a job ends with the node's connection.
bool ShardRecovery::can_send_current_format(NodeIndex node_index) const {
  return std::max(editor_.get_published().cluster_version,
                  monitor_.get_node(node_index).connection.max_cluster_version) >=
         kVerifiedRecoveryVersion;
}

ShardRecovery::Source ShardRecovery::find_unsplit_source(const Shard& shard,
                                                         NodeIndex node_index) const {
  Source source;
  if (!can_send_current_format(node_index)) return source;
  const ClusterLayout& layout = editor_.get_next();
  const auto get_rank = [&](const ReplicaStatus& status, const std::vector<SplitReplica>& splits) {
    return std::tuple(status.is_damaged, is_abandoned_part(layout, status.replica), splits.size());
  };
  for (const ReplicaStatus& status : monitor_.get_node(node_index).report.replicas) {
    auto splits = list_splits(layout, status.replica, shard.id);
    if (splits.empty()) continue;
    if (source.status == nullptr ||
        get_rank(status, splits) < get_rank(*source.status, source.splits))
      source = {.kind = RecoverySource::kOldDisk,
                .status = &status,
                .splits = std::move(splits),
                .is_unsplit = true};
  }
  return source;
}

std::optional<ShardRecovery::Source> ShardRecovery::find_source(const Shard& shard,
                                                                NodeIndex node_index) const {
  const NodeMonitor::Node& node = monitor_.get_node(node_index);
  const RemovedReplica* removed = shard.find_removed_replica(node_index);
  if (node.connection.has_invalid_disk) {
    if (node.connection.has_empty_disk) return Source();
    return Source{.kind = RecoverySource::kOldDisk,
                  .is_unsplit = removed == nullptr && shard.find_replica(node_index) == nullptr};
  }
  if (!node.is_answering()) return std::nullopt;
  Source source{RecoverySource::kOldDisk, node.find_replica(shard.id)};
  if (source.status == nullptr || is_abandoned_part(editor_.get_next(), source.status->replica)) {
    Source unsplit = find_unsplit_source(shard, node_index);
    if (source.status == nullptr || unsplit.status != nullptr) source = std::move(unsplit);
  }
  if (source.status == nullptr) return source;
  std::ranges::copy_if(source.status->prepared_gxids, std::back_inserter(source.forgotten_gxids),
                       [&](Gxid gxid) { return environment_.is_outcome_forgotten(gxid); });
  const ReplicaId replica_id = source.status->replica.replica_id;
  if (!source.is_complete() || source.is_unsplit || replica_id < shard.min_replica_id)
    return source;
  // A replica with a higher id is a copy of a listed replica that was made after the removal.
  source.kind = removed != nullptr && removed->is_current() && source.forgotten_gxids.empty() &&
                        replica_id >= removed->location.replica_id
                    ? RecoverySource::kCurrentReplica
                    : RecoverySource::kStaleReplica;
  return source;
}

bool ShardRecovery::has_lossless_source(const Shard& shard, NodeIndex node_index) const {
  const std::optional<Source> source = find_source(shard, node_index);
  return source && source->is_lossless();
}

std::optional<SiblingReplica> ShardRecovery::find_readable_replica(const Shard& shard) const {
  std::optional<SiblingReplica> result;
  for (const ReplicaLocation replica : shard.replicas) {
    const NodeMonitor::Node& node = monitor_.get_node(replica.node_index);
    const ReplicaStatus* status = node.is_answering() ? node.find_replica(shard.id) : nullptr;
    if (status == nullptr || status->replica.replica_id != replica.replica_id ||
        !status->is_complete)
      continue;
    result = {replica.node_index, status->replica};
    if (!status->is_damaged) break;
  }
  return result;
}

// A recovery takes the rows that may be its own and that no sibling has. Two such recoveries could
// take the same row, so they run in turn, from the smallest source to the largest.
std::optional<std::vector<SiblingReplica>> ShardRecovery::list_siblings(
    const Shard& shard, const Source& source) const {
  const ClusterLayout& layout = editor_.get_next();
  const auto get_order = [&](const Shard& part, const Source& part_source) {
    const BucketRange range = layout.bucket_ranges[part_source.splits.front().source.shard_id];
    return std::pair(range.end - range.begin, part.id);
  };
  const ShardReplica source_replica = source.splits.front().source;
  const BucketRange range = layout.bucket_ranges[source_replica.shard_id];
  std::vector<SiblingReplica> siblings;
  for (const Shard& other : layout.map.shards) {
    if (other.id == shard.id || other.buckets.end <= range.begin ||
        range.end <= other.buckets.begin)
      continue;
    if (jobs_.has_job(JobKind::kRecovery, other.id)) return std::nullopt;
    if (std::optional<SiblingReplica> sibling = find_readable_replica(other)) {
      sibling->has_same_history = find_row_id_fence(layout, other) <= source_replica.replica_id;
      siblings.push_back(*sibling);
      continue;
    }
    const Source other_source = find_source(other, other.get_leader_node()).value_or(Source());
    if (!other.is_fenced() || !other_source.has_unrecorded_split() ||
        get_order(other, other_source) < get_order(shard, source))
      return std::nullopt;
  }
  return siblings;
}

// Only its activation shows what an old disk has, and only the recovery verifies the files.
bool ShardRecovery::is_accepted(const Shard& shard, NodeIndex node_index,
                                const Source& source) const {
  const auto entry = acceptances_.find(shard.id);
  // After a restart of the coordinator, only the fence remains.
  const Acceptance accepted = entry != acceptances_.end() && entry->second.shard == shard
                                  ? entry->second
                                  : Acceptance{.node_index = shard.get_leader_node()};
  return accepted.node_index == node_index &&
         (shard.is_fenced() ||
          (accepted.is_damaged && source.kind == RecoverySource::kCurrentReplica)) &&
         (source.kind != RecoverySource::kNone || accepted.is_absent) &&
         (!source.is_damaged() || accepted.is_damaged) &&
         (source.is_complete() || !accepted.is_complete);
}

RecoveryState ShardRecovery::find_state(const Shard& shard, const Source& source) const {
  for (const ReplicaLocation replica : shard.replicas) {
    const NodeConnection& connection = monitor_.get_node(replica.node_index).connection;
    if (connection.is_up || monitor_.should_remove_replicas(replica.node_index, options_)) continue;
    return connection.is_needed_for_quorum ? RecoveryState::kNeedsQuorum : RecoveryState::kWaiting;
  }
  if (source.is_lossless()) return RecoveryState::kRecovering;
  for (NodeIndex index = 0; index < options_.nodes.size(); ++index) {
    const NodeMonitor::Node& node = monitor_.get_node(index);
    // The node's first report may show a better copy.
    if (node.connection.is_up && !node.is_answering()) return RecoveryState::kWaiting;
  }
  return RecoveryState::kNeedsAcceptance;
}

LostShard ShardRecovery::plan_recovery(const Shard& shard,
                                       std::span<const NodeIndex> targets) const {
  LostShard plan{.shard_id = shard.id,
                 .has_unrecorded_split = has_unrecorded_split(editor_.get_next(), shard.id)};
  std::optional<std::tuple<bool, bool, bool, RecoverySource, int64_t, bool, bool>> best_rank;
  std::map<NodeIndex, Source> copies;
  Source best_source;
  for (NodeIndex index = 0; index < options_.nodes.size(); ++index) {
    const RemovedReplica* removed = shard.find_removed_replica(index);
    const bool is_target = std::ranges::count(targets, index) > 0;
    const std::optional<Source> source = find_source(shard, index);
    if (!source) {
      if (shard.find_replica(index) != nullptr || is_target || removed != nullptr)
        plan.down_nodes.push_back(index);
      continue;
    }
    const bool is_source_accepted = is_accepted(shard, index, *source);
    // A forgotten transaction may have committed before the replica became stale.
    const int64_t stale_since = source->kind == RecoverySource::kStaleReplica &&
                                        removed != nullptr && source->forgotten_gxids.empty()
                                    ? removed->stale_since
                                    : 0;
    const bool has_copy = source->kind != RecoverySource::kNone;
    if (has_copy) copies[index] = *source;
    const std::tuple rank(has_copy, is_source_accepted, !source->is_unsplit, source->kind,
                          stale_since, !source->is_damaged(), is_target);
    if (best_rank && rank <= *best_rank) continue;
    best_rank = rank;
    best_source = *source;
    plan.node_index = index;
    plan.source = source->kind;
    plan.stale_since = stale_since;
    plan.is_damaged = source->is_damaged();
    plan.state = is_source_accepted ? RecoveryState::kRecovering : find_state(shard, *source);
  }
  for (const auto& [index, source] : copies) {
    const RemovedReplica* removed = shard.find_removed_replica(index);
    const bool is_older =
        plan.source == RecoverySource::kCurrentReplica ||
        (source.is_unsplit && !best_source.is_unsplit) ||
        (removed != nullptr && !removed->is_current() && removed->stale_since <= plan.stale_since);
    if (index != plan.node_index && (!is_older || (plan.is_damaged && !source.is_damaged())))
      plan.alternative_nodes.push_back(index);
  }
  // Only a guess says that this unread disk has the shard, which must not fence a down node without
  // the operator's acceptance of losing all rows. The node stays chosen, in case it has some.
  if (best_source.is_unsplit && best_source.status == nullptr && !plan.down_nodes.empty()) {
    plan.source = RecoverySource::kNone;
    plan.alternative_nodes.clear();
  }
  plan.awaits_sibling = plan.state == RecoveryState::kRecovering &&
                        best_source.has_unrecorded_split() && !list_siblings(shard, best_source);
  if (!best_rank) plan.state = std::min(find_state(shard, {}), RecoveryState::kWaiting);
  return plan;
}

void ShardRecovery::start_recovery(const Shard& shard, const LostShard& plan) {
  if (plan.state != RecoveryState::kRecovering ||
      !monitor_.get_node(plan.node_index).is_answering() ||
      jobs_.has_job(JobKind::kRecovery, shard.id) ||
      jobs_.has_job(JobKind::kCopy, shard.id, plan.node_index) ||
      !jobs_.may_start(JobKind::kRecovery, shard.id, plan.node_index)) {
    return;
  }
  const Source source = find_source(shard, plan.node_index).value_or(Source());
  const bool has_replica = source.status != nullptr && !source.is_unsplit;
  const bool is_leader_up = monitor_.get_node(shard.get_leader_node()).connection.is_up;
  RecoverReplica request{
      .source_replica_id = has_replica ? source.status->replica.replica_id : 0,
      .verifies_files = !source.is_damaged() && can_send_current_format(plan.node_index),
      .forgotten_gxids = source.forgotten_gxids,
      .splits = source.splits};
  if (source.has_unrecorded_split()) {
    std::optional<std::vector<SiblingReplica>> siblings = list_siblings(shard, source);
    if (!siblings) return;
    const ClusterLayout& layout = editor_.get_next();
    request.possible_splits = list_possible_splits(layout, request.get_source().shard_id, shard.id);
    request.siblings = std::move(*siblings);
    request.ambiguous_storage_ids = layout.ambiguous_storage_ids;
  }
  // The job starts only once this change is published.
  if (!has_replica) {
    std::erase_if(editor_.edit_layout().continued_fences, [&](const ContinuedFence& fence) {
      return fence.fence_id == shard.min_replica_id;
    });
  }
  jobs_.start_job({.kind = JobKind::kRecovery,
                   .shard_id = shard.id,
                   .node_index = plan.node_index,
                   .recovery = std::move(request),
                   .is_takeover = !shard.is_fenced() && is_leader_up,
                   .lost_shard = shard});
}

void ShardRecovery::accept_data_loss(const Shard& shard, const LostShard& plan) {
  const Source source = find_source(shard, plan.node_index).value_or(Source());
  // Without a fence, the other replicas can still repair the damaged files of a current one.
  if (source.kind != RecoverySource::kCurrentReplica &&
      (!shard.is_fenced() || shard.get_leader_node() != plan.node_index)) {
    const Gxid fence_gxid = environment_.try_assign_fence_gxid();
    if (fence_gxid == kInvalidGxid) return;
    editor_.edit_layout().map.fence_gxid = fence_gxid;
    environment_.log_event(fmt::format(
        "fencing the replicas of {}, because a data loss was accepted; it continues on data node "
        "\"{}\"",
        describe_shard(plan.shard_id), options_.nodes[plan.node_index].name));
    const ReplicaId row_id_fence_id = find_row_id_fence(editor_.get_next(), shard);
    editor_.fence_shard(plan.shard_id, plan.node_index);
    // start_recovery() removes this entry if the node lacks a replica of the shard itself.
    if (plan.has_unrecorded_split) {
      ClusterLayout& layout = editor_.edit_layout();
      layout.continued_fences.push_back(
          {layout.map.find_shard(plan.shard_id)->min_replica_id, row_id_fence_id});
    }
  }
  acceptances_[plan.shard_id] = {*editor_.get_next().map.find_shard(plan.shard_id), plan.node_index,
                                 plan.source == RecoverySource::kNone, source.is_damaged(),
                                 source.is_complete()};
}

}  // namespace mpp

#include "engine/control/shard_controller.h"

#include <algorithm>

namespace mpp {
namespace {

// The copies and splits that read or write on one node at a time.
constexpr size_t kMaxTransferCount = 2;
constexpr ControlTime kDropDelay{3000};
constexpr ControlTime kBalanceCheckInterval{1000};

bool contains_node(std::span<const NodeIndex> node_indexes, NodeIndex node_index) {
  return std::ranges::find(node_indexes, node_index) != node_indexes.end();
}

}  // namespace

ShardController::ShardController(ControlEnvironment& environment, const ClusterLayout& layout,
                                 ControlOptions options)
    : environment_(environment),
      monitor_(environment),
      editor_(environment, layout),
      jobs_(environment, options_, monitor_, editor_),
      max_initial_replica_id_(layout.is_upgrade_pending ? 0 : layout.map.version) {
  try_set_options(std::move(options));
}

// The replicated shard comes first, because a node takes part in few queries without it.
std::vector<const Shard*> ShardController::list_shards(const ShardMap& map) {
  std::vector<const Shard*> shards = {&map.replicated_shard};
  for (const Shard& shard : map.shards) shards.push_back(&shard);
  return shards;
}

bool ShardController::try_set_options(ControlOptions options) {
  if (options == options_) return true;
  const size_t node_count = options.nodes.size();
  for (size_t index = node_count; index < options_.nodes.size(); ++index) {
    if (is_node_in_use(index)) return false;
  }
  std::erase_if(unlisted_replicas_,
                [&](const auto& entry) { return entry.first.first >= node_count; });
  options_ = std::move(options);
  if (options_.nodes != editor_.get_next().nodes) {
    ClusterLayout& layout = editor_.edit_layout();
    layout.replaced_node_list_hashes.push_back(
        hash_node_list(std::exchange(layout.nodes, options_.nodes)));
    std::erase(layout.replaced_node_list_hashes, hash_node_list(layout.nodes));
    for (const Shard* shard : list_shards(layout.map)) {
      for (const RemovedReplica& removed : std::vector(shard->removed_replicas)) {
        if (removed.location.node_index >= node_count)
          editor_.forget_removed_replica(shard->id, removed.location.node_index);
      }
    }
  }
  active_nodes_.clear();
  for (NodeIndex index = 0; index < node_count; ++index) {
    if (!options_.nodes[index].is_drained) active_nodes_.push_back(index);
  }
  planned_availabilities_.clear();
  run_step(now_);
  return true;
}

void ShardController::run_step(ControlTime now) {
  now_ = now;
  const std::vector<NodeIndex> disconnected_nodes =
      monitor_.update_nodes(options_, now, editor_.get_published().map.version, [&] {
        const ClusterLayout& layout = editor_.get_published();
        return !is_upgrade_pending() &&
               std::ranges::all_of(list_shards(layout.map), [&](const Shard* shard) {
                 return is_fully_replicated(layout, *shard);
               });
      });
  jobs_.advance_jobs(now, disconnected_nodes);
  if (!is_upgrade_pending()) {
    // Old reports of missing votes can be dropped: a session that still waits repeats its report,
    // and a session whose leader was disconnected aborts.
    std::erase_if(missing_votes_, [&](const auto& entry) {
      const Shard* shard = editor_.get_next().map.find_shard(entry.first.second.shard_id);
      return now > entry.second + options_.removal_delay || shard == nullptr ||
             !monitor_.get_node(shard->get_leader_node()).is_answering();
    });
    monitor_.update_evictions(
        options_, [&](NodeIndex index) { return jobs_.count_transfers(index) > 0; },
        [&](NodeIndex index) { return is_node_redundant(index); });
    update_targets();
    std::vector<const Shard*> shards = list_shards(editor_.get_next().map);
    std::erase_if(cut_links_, [&](const auto& link) {
      // Of two nodes, one regains a replica only over the repaired link, before a probe shows that.
      const bool is_applied =
          active_nodes_.size() == 2 && std::ranges::all_of(shards, [](const Shard* shard) {
            return shard->replicas.size() == 1;
          });
      return is_applied || link.first >= options_.nodes.size() ||
             !monitor_.get_node(link.first).connection.is_partition_suspected;
    });
    for (const Shard* shard : shards) {
      replace_cut_off_leader(*shard);
      remove_failed_replicas(*shard);
    }
    // The shards with the fewest replicas get the limited transfers first.
    std::ranges::stable_sort(shards.begin() + 1, shards.end(), {},
                             [](const Shard* shard) { return shard->replicas.size(); });
    for (const Shard* shard : shards) {
      if (const std::optional<LostShard> plan = plan_recovery(editor_.get_next(), *shard)) {
        recovery_.start_recovery(*shard, *plan);
        continue;
      }
      start_split(*shard);
      start_copies(*shard);
      start_leader_change(*shard);
      remove_surplus_replicas(*shard);
      forget_replaced_replicas(*shard);
    }
  }
  editor_.publish_changes();
  jobs_.advance_jobs(now, {});
  if (!is_upgrade_pending()) drop_replaced_replicas();
  if (balance_check_time_ && now >= *balance_check_time_) {
    const bool is_balanced = make_summary().unbalanced_shard_count == 0;
    balance_check_time_ = is_balanced ? std::nullopt : std::optional(now + kBalanceCheckInterval);
    jobs_.set_operator_waiting(!is_balanced);
  }
}

void ShardController::retry_jobs() {
  jobs_.clear_failures();
  tried_repair_nodes_.clear();
  jobs_.set_operator_waiting(true);
  balance_check_time_ = now_ + kBalanceCheckInterval;
}

bool ShardController::handle_reply(NodeIndex node_index, uint64_t request_id,
                                   const ReplicaReply& reply) {
  if (!monitor_.handle_reply(node_index, request_id, reply))
    return jobs_.handle_reply(request_id, reply);
  for (const ReplicaStatus& status : monitor_.get_node(node_index).report.replicas) {
    track_unlisted_replica(node_index, status.replica);
  }
  return true;
}

void ShardController::report_missing_vote(ShardId shard_id, ReplicaLocation replica) {
  const Shard* shard = editor_.get_next().map.find_shard(shard_id);
  if (shard != nullptr &&
      missing_votes_.try_emplace({replica.node_index, {shard_id, replica.replica_id}}, now_)
          .second) {
    monitor_.expire_report(shard->get_leader_node());
  }
}

bool ShardController::try_mark_stale(ShardId shard_id, ReplicaLocation replica, int64_t timestamp) {
  const Shard* shard = editor_.get_next().map.find_shard(shard_id);
  const RemovedReplica* removed =
      shard == nullptr ? nullptr : shard->find_removed_replica(replica.node_index);
  if (removed == nullptr || removed->location != replica) return false;
  // A commit on a lost shard would have no available copy, and would prevent the recovery.
  if (removed->is_current() && !plan_recovery(editor_.get_next(), *shard))
    editor_.mark_removed_replicas_stale(shard_id, timestamp);
  return true;
}

void ShardController::accept_data_loss(const LostShard& plan,
                                       std::span<const StorageId> ambiguous_storage_ids) {
  const Shard* shard = editor_.get_next().map.find_shard(plan.shard_id);
  if (shard == nullptr || plan.state != RecoveryState::kNeedsAcceptance ||
      editor_.get_published().cluster_version < kVerifiedRecoveryVersion)
    return;
  std::optional<LostShard> current_plan = plan_recovery(editor_.get_next(), *shard);
  if (current_plan && contains_node(current_plan->alternative_nodes, plan.node_index))
    current_plan->node_index = plan.node_index;
  if (current_plan != plan) return;
  const std::vector<StorageId>& known_ids = editor_.get_next().ambiguous_storage_ids;
  std::set<StorageId> storage_ids(known_ids.begin(), known_ids.end());
  storage_ids.insert(ambiguous_storage_ids.begin(), ambiguous_storage_ids.end());
  if (storage_ids.size() > known_ids.size())
    editor_.edit_layout().ambiguous_storage_ids.assign(storage_ids.begin(), storage_ids.end());
  recovery_.accept_data_loss(*shard, plan);
}

std::optional<LostShard> ShardController::plan_recovery(const ClusterLayout& layout,
                                                        const Shard& shard) const {
  const bool is_available =
      !shard.is_fenced() && std::ranges::any_of(shard.replicas, [&](ReplicaLocation replica) {
        const NodeMonitor::Node& node = monitor_.get_node(replica.node_index);
        return node.connection.is_up && !(node.is_answering() && is_missing(shard.id, replica));
      });
  if (is_upgrade_pending()) return std::nullopt;
  if (!is_available) return recovery_.plan_recovery(shard, get_targets(layout, shard));
  // A copy could not repair a file whose row ids are lost too, and would overwrite the intact rows.
  if (shard.find_current_removed_replica() == nullptr ||
      !std::ranges::all_of(shard.replicas,
                           [&](ReplicaLocation replica) { return is_damaged(shard.id, replica); }))
    return std::nullopt;
  const LostShard plan = recovery_.plan_recovery(shard, get_targets(layout, shard));
  return plan.state == RecoveryState::kRecovering && is_node_usable(plan.node_index)
             ? std::optional(plan)
             : std::nullopt;
}

// The files of those replicas are dropped only after this change is published.
void ShardController::forget_replaced_replicas(const Shard& shard) {
  if (shard.removed_replicas.empty() || !is_fully_replicated(editor_.get_next(), shard)) return;
  const std::vector<NodeIndex> targets = get_targets(editor_.get_next(), shard);
  for (const RemovedReplica& removed : std::vector(shard.removed_replicas)) {
    if (!contains_node(targets, removed.location.node_index))
      editor_.forget_removed_replica(shard.id, removed.location.node_index);
  }
}

bool ShardController::may_invalidate_replicas(NodeIndex node_index) const {
  return !editor_.has_unpublished_changes() && jobs_.count_transfers(node_index) == 0 &&
         std::ranges::all_of(list_shards(editor_.get_published().map), [&](const Shard* shard) {
           return shard->is_fenced() || shard->find_replica(node_index) == nullptr;
         });
}

bool ShardController::is_node_in_use(NodeIndex node_index) const {
  return !may_invalidate_replicas(node_index) ||
         std::ranges::any_of(list_shards(editor_.get_published().map), [&](const Shard* shard) {
           return shard->find_replica(node_index) != nullptr;
         });
}

bool ShardController::is_node_replaced(NodeIndex node_index) const {
  return node_index < options_.nodes.size() && !is_node_in_use(node_index) &&
         (options_.nodes[node_index].is_drained ||
          monitor_.get_node(node_index).repair_timer >= options_.repair_delay);
}

void ShardController::raise_cluster_version(uint32_t version) {
  if (version > editor_.get_next().cluster_version) editor_.edit_layout().cluster_version = version;
}

void ShardController::finish_upgrade() {
  if (editor_.get_next().is_upgrade_pending) editor_.edit_layout().is_upgrade_pending = false;
}

// A restored map lists replicas that do not exist. A later replica may have been listed after the
// report was requested, unless that was under the current map.
bool ShardController::is_missing(ShardId shard_id, ReplicaLocation replica) const {
  const NodeMonitor::Node& node = monitor_.get_node(replica.node_index);
  const ReplicaStatus* status = node.find_replica(shard_id);
  if ((status != nullptr && status->replica.replica_id == replica.replica_id) ||
      node.report_map_version == 0 || is_upgrade_pending()) {
    return false;
  }
  return replica.replica_id <= max_initial_replica_id_ ||
         node.report_map_version == editor_.get_next().map.version;
}

// A missing replica also counts as damaged.
bool ShardController::is_damaged(ShardId shard_id, ReplicaLocation replica) const {
  const ReplicaStatus* status = monitor_.get_node(replica.node_index).find_replica(shard_id);
  if (status != nullptr && status->replica.replica_id == replica.replica_id) {
    return status->is_damaged || !status->is_complete;
  }
  return is_missing(shard_id, replica);
}

bool ShardController::is_any_replica_damaged() const {
  return std::ranges::any_of(list_shards(editor_.get_next().map), [&](const Shard* shard) {
    return std::ranges::any_of(
        shard->replicas, [&](ReplicaLocation replica) { return is_damaged(shard->id, replica); });
  });
}

bool ShardController::is_node_usable(NodeIndex node_index) const {
  const NodeMonitor::Node& node = monitor_.get_node(node_index);
  return node.is_answering() && !node.is_leaving();
}

// The node must have reported the replica, because a restored map lists replicas that do not exist.
bool ShardController::is_healthy(ShardId shard_id, ReplicaLocation replica) const {
  return is_node_usable(replica.node_index) && has_reported(shard_id, replica) &&
         !is_damaged(shard_id, replica);
}

const ReplicaStatus& ShardController::get_status(ShardId shard_id, ReplicaLocation replica) const {
  static const ReplicaStatus kEmptyStatus;
  return has_reported(shard_id, replica)
             ? *monitor_.get_node(replica.node_index).find_replica(shard_id)
             : kEmptyStatus;
}

bool ShardController::can_take_over(const Shard& shard, ReplicaLocation replica) const {
  return is_node_usable(replica.node_index) && has_reported(shard.id, replica) &&
         (!is_damaged(shard.id, replica) ||
          std::ranges::any_of(shard.replicas, [&](ReplicaLocation other) {
            return !get_status(shard.id, other).unrepaired_storage_ids.empty();
          }));
}

bool ShardController::can_repair(const Shard& shard, ReplicaLocation damaged,
                                 ReplicaLocation source) const {
  if (source == damaged || !is_node_usable(source.node_index) || !has_reported(shard.id, source))
    return false;
  if (!is_damaged(shard.id, source)) return true;
  const ReplicaStatus& status = get_status(shard.id, damaged);
  const ReplicaStatus& source_status = get_status(shard.id, source);
  // A copy has at most the source's damaged files, so these repairs end.
  if (source_status.is_unrepairable() &&
      (!status.is_complete || status.damaged_file_count > source_status.damaged_file_count))
    return true;
  // Two damaged replicas rarely lack the same file. The follower is copied first, from its own
  // intact files and those of the leader.
  return source == shard.replicas[0] &&
         (!status.is_unrepairable() || has_untried_repair_source(shard, damaged));
}

// A target is not counted, because its own copy uses its files.
bool ShardController::has_untried_repair_source(const Shard& shard, ReplicaLocation damaged) const {
  const auto tried = tried_repair_nodes_.find({damaged.node_index, shard.id});
  const std::vector<NodeIndex> targets = get_targets(editor_.get_next(), shard);
  return std::ranges::any_of(list_repair_sources(shard, damaged), [&](const RepairSource& source) {
    return shard.find_replica(source.node_index) == nullptr &&
           !contains_node(targets, source.node_index) &&
           (tried == tried_repair_nodes_.end() || !tried->second.contains(source.node_index));
  });
}

// An eviction for latency must not add to another node's outage. A partition is an outage itself.
bool ShardController::is_node_redundant(NodeIndex node_index) const {
  const size_t min_count = monitor_.get_node(node_index).connection.is_partitioned
                               ? 1
                               : std::max<size_t>(copy_count_ - 1, 1);
  return std::ranges::all_of(editor_.get_next().map.shards, [&](const Shard& shard) {
    const size_t count = std::ranges::count_if(shard.replicas, [&](ReplicaLocation other) {
      return other.node_index != node_index && can_take_over(shard, other) &&
             monitor_.has_recent_report(other.node_index);
    });
    return count >= min_count || shard.find_replica(node_index) == nullptr;
  });
}

bool ShardController::has_reported(ShardId shard_id, ReplicaLocation replica) const {
  const ReplicaStatus* status = monitor_.get_node(replica.node_index).find_replica(shard_id);
  return status != nullptr && status->is_complete &&
         status->replica.replica_id == replica.replica_id;
}

std::vector<NodeIndex> ShardController::get_targets(const ClusterLayout& layout,
                                                    const Shard& shard) const {
  if (shard.id != kReplicatedShardId) return layout.targets[&shard - layout.map.shards.data()];
  std::vector<NodeIndex> targets = active_nodes_;
  std::erase_if(targets, [&](NodeIndex index) {
    return monitor_.get_node(index).repair_timer >= options_.repair_delay;
  });
  // Any target may lead, so the current leader is preferred.
  const auto leader = std::ranges::find(targets, shard.get_leader_node());
  if (leader != targets.end()) std::iter_swap(targets.begin(), leader);
  return targets;
}

std::vector<BucketRange> ShardController::get_split_ranges(const Shard& shard) const {
  std::vector<BucketRange> ranges = plan_split(shard.buckets, active_nodes_.size());
  if (editor_.get_next().bucket_ranges.size() + ranges.size() > kReplicatedShardId) return {};
  return ranges;
}

bool ShardController::is_fully_replicated(const ClusterLayout& layout, const Shard& shard) const {
  const size_t healthy_count =
      std::ranges::count_if(get_targets(layout, shard), [&](NodeIndex node_index) {
        const ReplicaLocation* replica = shard.find_replica(node_index);
        return replica != nullptr && is_healthy(shard.id, *replica);
      });
  return healthy_count >= copy_count_;
}

void ShardController::update_targets() {
  const std::set<NodeIndex> failing_nodes = jobs_.list_failing_nodes();
  std::vector<NodeAvailability> availabilities;
  for (NodeIndex index = 0; index < options_.nodes.size(); ++index) {
    const NodeMonitor::Node& node = monitor_.get_node(index);
    const bool is_lost =
        node.repair_timer >= options_.repair_delay || failing_nodes.contains(index);
    availabilities.push_back(options_.nodes[index].is_drained ? NodeAvailability::kDrained
                             : node.is_slow                   ? NodeAvailability::kSlow
                             : is_lost                        ? NodeAvailability::kLost
                             : is_node_usable(index)          ? NodeAvailability::kAvailable
                                                              : NodeAvailability::kAbsent);
  }
  const size_t shard_count = editor_.get_next().map.shards.size();
  if (availabilities == planned_availabilities_ && shard_count == planned_shard_count_) return;
  planned_availabilities_ = availabilities;
  planned_shard_count_ = shard_count;

  std::vector<AllocationNode> nodes;
  for (NodeIndex index = 0; index < options_.nodes.size(); ++index) {
    nodes.push_back({options_.nodes[index].zone, availabilities[index]});
    for (const ReplicaStatus& status : monitor_.get_node(index).report.replicas) {
      nodes.back().stored_shard_ids.insert(status.replica.shard_id);
    }
  }
  copy_count_ = limit_copy_count(nodes, options_.copy_count);
  ClusterLayout layout = editor_.get_next();
  // The parts of each split move at once, which frees their nodes for the remaining splits.
  std::vector<size_t> part_counts;
  for (const Shard& shard : layout.map.shards)
    part_counts.push_back(get_split_ranges(shard).size());
  plan_targets(nodes, copy_count_, layout, part_counts);
  if (layout.targets != editor_.get_next().targets)
    editor_.edit_layout().targets = std::move(layout.targets);
}

void ShardController::start_split(const Shard& shard) {
  const std::vector<BucketRange> ranges = get_split_ranges(shard);
  ShardJob job{JobKind::kSplit, shard.id, shard.get_leader_node()};
  if (ranges.empty() || !jobs_.may_start(job.kind, shard.id, job.node_index)) return;
  // A removed replica could not recover the parts.
  if (!shard.removed_replicas.empty()) return;
  for (const JobKind kind : {JobKind::kCopy, JobKind::kSplit, JobKind::kLeaderChange}) {
    if (jobs_.has_job(kind, shard.id)) return;
  }
  for (const ReplicaLocation replica : shard.replicas) {
    if (!is_healthy(shard.id, replica) ||
        jobs_.count_transfers(replica.node_index) >= kMaxTransferCount)
      return;
    job.byte_count = std::max(job.byte_count, get_status(shard.id, replica).byte_count);
  }
  for (const auto& [node_index, replica_id] : shard.replicas) {
    if (jobs_.must_wait_for_space(job, node_index)) return;
    if (monitor_.get_node(node_index).report.free_disk_bytes < job.byte_count) {
      return jobs_.record_failure(job,
                                  fmt::format("data node \"{}\" has too little free disk space",
                                              options_.nodes[node_index].name));
    }
  }
  job.sources = shard.replicas;
  job.parts = editor_.allocate_parts(ranges);
  jobs_.start_job(std::move(job));
}

// Returns whether `shard_id` is that of `shard`, or of one that was split into it.
bool ShardController::covers_shard(ShardId shard_id, const Shard& shard) const {
  const std::vector<BucketRange>& ranges = editor_.get_next().bucket_ranges;
  return shard_id == shard.id || (shard.id != kReplicatedShardId && shard_id < ranges.size() &&
                                  ranges[shard_id].begin <= shard.buckets.begin &&
                                  shard.buckets.end <= ranges[shard_id].end);
}

// An incomplete or fenced replica may come from another history, in which the row ids had other
// rows.
std::vector<RepairSource> ShardController::list_repair_sources(const Shard& shard,
                                                               ReplicaLocation source) const {
  std::vector<RepairSource> sources;
  for (NodeIndex index = 0; index < options_.nodes.size(); ++index) {
    const NodeMonitor::Node& node = monitor_.get_node(index);
    if (!node.is_answering() || node.is_stalled) continue;
    for (const ReplicaStatus& status : node.report.replicas) {
      const bool is_source = index == source.node_index && status.replica.shard_id == shard.id;
      if (status.is_complete && !is_source && status.replica.replica_id >= shard.min_replica_id &&
          covers_shard(status.replica.shard_id, shard))
        sources.push_back({index, status.replica});
    }
  }
  return sources;
}

// Returns whether a node has files of the shard that are removed once all targets have a replica.
bool ShardController::has_surplus_files(const Shard& shard) const {
  const std::vector<NodeIndex> targets = get_targets(editor_.get_next(), shard);
  for (NodeIndex index = 0; index < options_.nodes.size(); ++index) {
    const ListReplicasReply& report = monitor_.get_node(index).report;
    const bool is_target = contains_node(targets, index);
    if (report.has_salvaged_files || (!is_target && shard.find_replica(index) != nullptr))
      return true;
    for (const ReplicaStatus& status : report.replicas) {
      const ShardId shard_id = status.replica.shard_id;
      if (covers_shard(shard_id, shard) && (!is_target || shard_id != shard.id)) return true;
    }
  }
  return false;
}

void ShardController::start_copies(const Shard& shard) {
  for (const NodeIndex target : get_targets(editor_.get_next(), shard)) {
    if (shard.find_replica(target) != nullptr) unreachable_followers_.erase({target, shard.id});
    if (shard.find_replica(target) != nullptr || !is_node_usable(target) ||
        !jobs_.may_start(JobKind::kCopy, shard.id, target) ||
        jobs_.count_transfers(target) >= kMaxTransferCount ||
        jobs_.has_job(JobKind::kCopy, shard.id, target) ||
        jobs_.has_job(JobKind::kSplit, shard.id)) {
      continue;
    }
    const bool needs_leader = unreachable_followers_.contains({target, shard.id});
    // A damaged source suffices if the target has an intact copy of the damaged file. Release 0.3.0
    // cannot send the second of two files with one content key.
    const ReplicaLocation source =
        std::ranges::min(shard.replicas, {}, [&](ReplicaLocation replica) {
          return std::tuple(
              needs_leader && replica != shard.replicas[0],
              !monitor_.get_node(replica.node_index).is_answering(), !is_healthy(shard.id, replica),
              -int64_t{monitor_.get_node(replica.node_index).connection.max_cluster_version},
              jobs_.count_transfers(replica.node_index));
        });
    const NodeMonitor::Node& source_node = monitor_.get_node(source.node_index);
    if (!source_node.is_answering() ||
        jobs_.count_transfers(source.node_index) >= kMaxTransferCount)
      return;
    const NodeMonitor::Node& target_node = monitor_.get_node(target);
    const auto get_reported_status = [&](const NodeMonitor::Node& node) {
      const ReplicaStatus* status = node.find_replica(shard.id);
      return status == nullptr ? ReplicaStatus{} : *status;
    };
    const ReplicaStatus old_replica = get_reported_status(target_node);
    ShardJob job{JobKind::kCopy,
                 shard.id,
                 target,
                 {source},
                 old_replica.is_damaged || !old_replica.is_complete || has_surplus_files(shard) ||
                     !get_status(shard.id, source).unrepaired_storage_ids.empty(),
                 list_repair_sources(shard, source)};
    // One damaged file must not keep the shard's other rows and its new commits at fewer copies.
    // A target that has all rows takes over instead, once the failed copy has revealed the damage.
    // The old replica of a returning node may repair some of the files, which is progress too.
    const bool may_lessen_damage =
        old_replica.is_complete && get_status(shard.id, source).is_unrepairable();
    job.keeps_damaged_files = (shard.id == kReplicatedShardId ||
                               shard.replicas.size() < copy_count_ || may_lessen_damage) &&
                              !recovery_.has_lossless_source(shard, target);
    const uint64_t available_bytes = target_node.report.free_disk_bytes + old_replica.byte_count;
    const uint64_t needed_bytes = get_reported_status(source_node).byte_count;
    job.byte_count = needed_bytes;
    if (jobs_.must_wait_for_space(job, target)) continue;
    job.removes_obsolete_files = available_bytes < needed_bytes && !is_any_replica_damaged();
    if (available_bytes + target_node.report.salvaged_bytes < needed_bytes) {
      jobs_.record_failure(job, "the node has too little free disk space");
    } else {
      std::set<NodeIndex>& tried_nodes = tried_repair_nodes_[{target, shard.id}] = {};
      for (const RepairSource& tried : job.repair_sources) tried_nodes.insert(tried.node_index);
      jobs_.start_job(std::move(job));
    }
  }
}

void ShardController::start_leader_change(const Shard& shard) {
  std::vector<NodeIndex> candidates = get_targets(editor_.get_next(), shard);
  // An interim leader would carry more than its share until the first target has its copy.
  if (!candidates.empty() && is_node_usable(candidates[0]) &&
      shard.find_replica(candidates[0]) == nullptr && is_healthy(shard.id, shard.replicas[0])) {
    return;
  }
  for (const ReplicaLocation replica : shard.replicas) candidates.push_back(replica.node_index);
  const auto leader = std::ranges::find_if(candidates, [&](NodeIndex node_index) {
    const ReplicaLocation* replica = shard.find_replica(node_index);
    return replica != nullptr &&
           (is_node_usable(shard.get_leader_node()) ? is_healthy(shard.id, *replica)
                                                    : can_take_over(shard, *replica)) &&
           editor_.get_next().map.replicated_shard.find_replica(node_index) != nullptr;
  });
  // A leader that does not answer is replaced by its removal, after the delay for that.
  if (leader == candidates.end() || *leader == shard.get_leader_node() ||
      !monitor_.get_node(shard.get_leader_node()).is_answering() ||
      !jobs_.may_start(JobKind::kLeaderChange, shard.id, *leader) ||
      jobs_.has_job(JobKind::kLeaderChange, shard.id) || jobs_.has_job(JobKind::kSplit, shard.id)) {
    return;
  }
  const NodeMonitor::Node& old_leader = monitor_.get_node(shard.get_leader_node());
  jobs_.start_job({.kind = JobKind::kLeaderChange,
                   .shard_id = shard.id,
                   .node_index = *leader,
                   .sources = {*shard.find_replica(*leader)},
                   .is_urgent = old_leader.is_slow || old_leader.is_cut_off()});
}

void ShardController::remove_surplus_replicas(const Shard& shard) {
  if (!can_take_over(shard, shard.replicas[0])) return;
  const std::vector<NodeIndex> targets = get_targets(editor_.get_next(), shard);
  for (size_t index = shard.replicas.size() - 1; index > 0; --index) {
    const NodeIndex node_index = shard.replicas[index].node_index;
    // A node keeps its replica of the replicated shard while it leads any shard, because a
    // transaction reads the shards that it has written on their leaders, and joins them with
    // replicated tables there.
    if (shard.id == kReplicatedShardId &&
        std::ranges::count(editor_.get_next().map.shards, node_index, &Shard::get_leader_node) >
            0) {
      continue;
    }
    const NodeMonitor::Node& node = monitor_.get_node(node_index);
    if (node.connection.is_stopping) {
      if (monitor_.try_confirm_removal(shard.id, shard.replicas[index], shard.replicas[0]))
        remove_replica(shard, node_index, "the node is being stopped");
    } else if ((node.is_slow || !contains_node(targets, node_index)) &&
               is_fully_replicated(editor_.get_next(), shard)) {
      remove_replica(shard, node_index, node.is_slow ? "the node is slow" : "the shard has moved");
    }
  }
}

void ShardController::track_unlisted_replica(NodeIndex node_index, ShardReplica replica) {
  const Shard* shard = editor_.get_published().map.find_shard(replica.shard_id);
  if (shard != nullptr && shard->find_replica(node_index) != nullptr) return;
  UnlistedReplica& unlisted = unlisted_replicas_[{node_index, replica.shard_id}];
  if (unlisted.replica_id < replica.replica_id) unlisted = {replica.replica_id, now_ + kDropDelay};
}

// Returns whether verified replicas hold all rows that the node's replica of the shard has.
bool ShardController::is_replaced(NodeIndex node_index, ShardId shard_id) const {
  const ClusterLayout& layout = editor_.get_published();
  if (const Shard* shard = layout.map.find_shard(shard_id)) {
    return !contains_node(get_targets(layout, *shard), node_index) &&
           is_fully_replicated(layout, *shard);
  }
  if (shard_id >= layout.bucket_ranges.size()) return false;
  const BucketRange buckets = layout.bucket_ranges[shard_id];
  return std::ranges::all_of(layout.map.shards, [&](const Shard& shard) {
    if (shard.buckets.end <= buckets.begin || buckets.end <= shard.buckets.begin) return true;
    const ReplicaLocation* local = shard.find_replica(node_index);
    return (local != nullptr && is_healthy(shard.id, *local)) || is_fully_replicated(layout, shard);
  });
}

void ShardController::drop_replaced_replicas() {
  for (const auto& [node_index, replica] : jobs_.take_abandoned_replicas())
    track_unlisted_replica(node_index, replica);
  if (editor_.has_unpublished_changes()) return;
  std::erase_if(unlisted_replicas_, [&](const auto& entry) {
    const auto [node_index, shard_id] = entry.first;
    const Shard* shard = editor_.get_published().map.find_shard(shard_id);
    if (shard != nullptr && shard->find_replica(node_index) != nullptr) return true;
    const NodeMonitor::Node& node = monitor_.get_node(node_index);
    if (now_ < entry.second.drop_time || !node.is_answering() ||
        jobs_.has_job(JobKind::kCopy, shard_id, node_index) ||
        jobs_.has_job(JobKind::kSplit, shard_id) || !is_replaced(node_index, shard_id)) {
      return false;
    }
    // If the request is lost, the node's next report shows the replica again.
    environment_.send_request(node_index, node.connection.generation,
                              DropReplica{{shard_id, entry.second.replica_id}});
    monitor_.expire_report(node_index);
    return true;
  });
}

}  // namespace mpp

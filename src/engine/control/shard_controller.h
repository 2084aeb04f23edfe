#pragma once

#include <map>

#include "engine/control/control_summary.h"
#include "engine/control/job_runner.h"
#include "engine/control/shard_allocation.h"
#include "engine/control/shard_recovery.h"

namespace mpp {

// Moves a cluster towards its planned allocation, and removes the replicas that fail. README.md has
// the rules. It reads no clock and starts no thread, so a test can drive it deterministically.
class ShardController {
 public:
  // Precondition: `layout` is published, and `options` has all nodes that its map lists.
  ShardController(ControlEnvironment& environment, const ClusterLayout& layout,
                  ControlOptions options);

  // Returns false, and changes nothing, if `options` omits a node for which is_node_in_use() is
  // true.
  bool try_set_options(ControlOptions options);
  // Makes all decisions that are due. `now` never decreases, and excludes the time in which the
  // caller was paused, since no answer could be received then.
  void run_step(ControlTime now);
  // Returns false if no current request has this id.
  bool handle_reply(NodeIndex node_index, uint64_t request_id, const ReplicaReply& reply);
  // A follower has not voted, and a commit waits for its removal.
  void report_missing_vote(ShardId shard_id, ReplicaLocation replica);
  // A commit waits until the shard has no current removed replica. Returns false, and changes
  // nothing, if `replica` is not a removed replica. `timestamp` is the current PostgreSQL
  // timestamp.
  bool try_mark_stale(ShardId shard_id, ReplicaLocation replica, int64_t timestamp);
  // Lets the recovery of a lost shard lose commits. Has no effect unless `plan` is still the
  // shard's entry in ControlSummary::lost_shards, with the state kNeedsAcceptance. Its `node_index`
  // may be replaced by one of its `alternative_nodes`. Has none before kVerifiedRecoveryVersion.
  // `ambiguous_storage_ids` are added to those of the layout.
  void accept_data_loss(const LostShard& plan,
                        std::span<const StorageId> ambiguous_storage_ids = {});
  // Repeats the failed jobs without further delay. Until the cluster is balanced, jobs then hold
  // back writers for as long as they need.
  void retry_jobs();
  // Passes the layout through write_layout() and try_publish_layout() again, with a new version.
  void republish_layout() { editor_.edit_layout(); }
  // For a coordinator that has just won an election, so that the nodes are not still starting.
  void skip_recovery_delay() { monitor_.skip_recovery_delay(); }

  // Returns false only if no map that is or may become published lists a replica on the node.
  [[nodiscard]] bool is_node_in_use(NodeIndex node_index) const;
  // The opposite of is_node_in_use(), except that it ignores fenced shards.
  [[nodiscard]] bool may_invalidate_replicas(NodeIndex node_index) const;
  // Returns whether the node is not in use, and is drained or has been down for the repair delay.
  [[nodiscard]] bool is_node_replaced(NodeIndex node_index) const;
  [[nodiscard]] bool is_upgrade_pending() const {
    return editor_.get_published().is_upgrade_pending;
  }
  // Precondition: all nodes have answered UpgradeStorages. Until this call, nothing is decided.
  void finish_upgrade();
  // Precondition: all servers support `version`. Does nothing unless it exceeds the active one.
  void raise_cluster_version(uint32_t version);
  // Describes the published layout.
  [[nodiscard]] ControlSummary make_summary() const;

 private:
  // An unlisted replica whose files a node may still have.
  struct UnlistedReplica {
    ReplicaId replica_id = 0;
    // Until then, it is kept for the statements that read an earlier map.
    ControlTime drop_time{};
  };

  [[nodiscard]] static std::vector<const Shard*> list_shards(const ShardMap& map);
  // Returns whether the node's latest report has this replica, complete.
  [[nodiscard]] bool has_reported(ShardId shard_id, ReplicaLocation replica) const;
  // Returns whether the node's report lacks a listed replica that it should have.
  [[nodiscard]] bool is_missing(ShardId shard_id, ReplicaLocation replica) const;
  [[nodiscard]] bool is_damaged(ShardId shard_id, ReplicaLocation replica) const;
  [[nodiscard]] bool is_any_replica_damaged() const;
  [[nodiscard]] bool is_node_usable(NodeIndex node_index) const;
  [[nodiscard]] bool is_healthy(ShardId shard_id, ReplicaLocation replica) const;
  // Returns an empty status unless has_reported() is true.
  [[nodiscard]] const ReplicaStatus& get_status(ShardId shard_id, ReplicaLocation replica) const;
  // Returns whether the replica may replace one whose node stops, hangs or is cut off. That needs a
  // healthy one, unless the shard has a file that no copy could repair.
  [[nodiscard]] bool can_take_over(const Shard& shard, ReplicaLocation replica) const;
  // Returns whether a new copy from `source` may lessen the damage of `damaged`.
  [[nodiscard]] bool can_repair(const Shard& shard, ReplicaLocation damaged,
                                ReplicaLocation source) const;
  [[nodiscard]] bool has_untried_repair_source(const Shard& shard, ReplicaLocation damaged) const;
  // Returns whether the node's shards keep enough replicas for its eviction.
  [[nodiscard]] bool is_node_redundant(NodeIndex node_index) const;
  [[nodiscard]] std::vector<NodeIndex> get_targets(const ClusterLayout& layout,
                                                   const Shard& shard) const;
  [[nodiscard]] std::vector<BucketRange> get_split_ranges(const Shard& shard) const;
  // Returns whether at least copy_count_ targets have a healthy replica.
  [[nodiscard]] bool is_fully_replicated(const ClusterLayout& layout, const Shard& shard) const;
  [[nodiscard]] std::vector<RepairSource> list_repair_sources(const Shard& shard,
                                                              ReplicaLocation source) const;

  // Returns nullopt unless the shard is lost.
  [[nodiscard]] std::optional<LostShard> plan_recovery(const ClusterLayout& layout,
                                                       const Shard& shard) const;
  void forget_replaced_replicas(const Shard& shard);
  void remove_failed_replicas(const Shard& shard);
  void replace_cut_off_leader(const Shard& shard);
  void forget_missing_votes(ShardId shard_id);
  bool try_replace_partitioned_leader(const Shard& shard, ReplicaLocation follower);
  void remove_replica(const Shard& shard, NodeIndex node_index, std::string_view reason);
  void update_targets();
  [[nodiscard]] bool covers_shard(ShardId shard_id, const Shard& shard) const;
  [[nodiscard]] bool has_surplus_files(const Shard& shard) const;
  void start_copies(const Shard& shard);
  void start_split(const Shard& shard);
  void start_leader_change(const Shard& shard);
  void remove_surplus_replicas(const Shard& shard);
  void track_unlisted_replica(NodeIndex node_index, ShardReplica replica);
  [[nodiscard]] bool is_replaced(NodeIndex node_index, ShardId shard_id) const;
  void drop_replaced_replicas();

  ControlEnvironment& environment_;
  ControlOptions options_;
  NodeMonitor monitor_;
  LayoutEditor editor_;
  JobRunner jobs_;
  ShardRecovery recovery_{environment_, options_, monitor_, editor_, jobs_};
  // Every replica with at most this id was listed before any node was asked for a report.
  const ReplicaId max_initial_replica_id_;
  ControlTime now_{};
  // Set by retry_jobs(). When to test next whether the cluster is balanced.
  std::optional<ControlTime> balance_check_time_;
  // The nodes that are not drained.
  std::vector<NodeIndex> active_nodes_;
  // ControlOptions::copy_count, limited to the number of zones.
  size_t copy_count_ = 1;
  // The inputs of the last plan_targets().
  std::vector<NodeAvailability> planned_availabilities_;
  size_t planned_shard_count_ = 0;
  // When each missing vote was first reported.
  std::map<std::pair<NodeIndex, ShardReplica>, ControlTime> missing_votes_;
  // The replicas that were removed for a missing vote. They are copied only from the leader, since
  // a follower that cannot reach it would stall the next commit again.
  std::set<std::pair<NodeIndex, ShardId>> unreachable_followers_;
  // A partitioned node, and a leader whose write set it has missed during this partition.
  std::set<std::pair<NodeIndex, NodeIndex>> cut_links_;
  // By target, the nodes that were repair sources of the latest copy of the shard.
  std::map<std::pair<NodeIndex, ShardId>, std::set<NodeIndex>> tried_repair_nodes_;
  std::map<std::pair<NodeIndex, ShardId>, UnlistedReplica> unlisted_replicas_;
};

}  // namespace mpp

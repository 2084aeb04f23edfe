#pragma once

#include <algorithm>

#include "engine/control/control_summary.h"
#include "engine/control/job_runner.h"

namespace mpp {

// Gives a lost shard a new replica. A shard is lost if none of its listed replicas is on a node
// that is up, or if all are damaged while a removed one is current and intact. README.md has the
// rules.
class ShardRecovery {
 public:
  ShardRecovery(ControlEnvironment& environment, const ControlOptions& options,
                const NodeMonitor& monitor, LayoutEditor& editor, JobRunner& jobs)
      : environment_(environment),
        options_(options),
        monitor_(monitor),
        editor_(editor),
        jobs_(jobs) {}

  // Returns whether the node has an unlisted replica with every commit and no known damage.
  [[nodiscard]] bool has_lossless_source(const Shard& shard, NodeIndex node_index) const;
  // Chooses the best copy on the connected nodes. `targets` are preferred for an empty replica.
  [[nodiscard]] LostShard plan_recovery(const Shard& shard,
                                        std::span<const NodeIndex> targets) const;
  // Starts the job for `plan`, if it loses nothing or the operator has accepted the loss.
  void start_recovery(const Shard& shard, const LostShard& plan);
  // Fences the listed replicas, unless the source has every commit. Precondition: plan.state is
  // kNeedsAcceptance, and the cluster version is at least kVerifiedRecoveryVersion.
  void accept_data_loss(const Shard& shard, const LostShard& plan);

 private:
  // What a node has of a shard.
  struct Source {
    RecoverySource kind = RecoverySource::kNone;
    // Null if the node has no replica, or has not been activated.
    const ReplicaStatus* status = nullptr;
    // See RecoverReplica.
    std::vector<Gxid> forgotten_gxids;
    std::vector<SplitReplica> splits;
    // The node has, or on its unread disk can have, only a replica from before a split.
    bool is_unsplit = false;

    [[nodiscard]] bool is_damaged() const { return status != nullptr && status->is_damaged; }
    [[nodiscard]] bool is_complete() const { return status != nullptr && status->is_complete; }
    [[nodiscard]] bool has_unrecorded_split() const {
      return !std::ranges::all_of(splits, &SplitReplica::is_recorded);
    }
    [[nodiscard]] bool is_lossless() const {
      return kind == RecoverySource::kCurrentReplica && !is_damaged();
    }
  };

  // What was known of a source when its loss was accepted. It lapses with any change of `shard`.
  struct Acceptance {
    Shard shard;
    NodeIndex node_index = 0;
    bool is_absent = false;
    bool is_damaged = false;
    bool is_complete = false;
  };

  // Returns nullopt if the node is not connected, or has not reported its replicas.
  [[nodiscard]] std::optional<Source> find_source(const Shard& shard, NodeIndex node_index) const;
  // Returns the node's newest replica from before the shard was split off, preferring intact ones.
  [[nodiscard]] Source find_unsplit_source(const Shard& shard, NodeIndex node_index) const;
  // Returns the other shards that descend from `source`, except those whose recoveries follow this
  // one. Returns nullopt while another of them is unavailable. Precondition: `source` has splits.
  [[nodiscard]] std::optional<std::vector<SiblingReplica>> list_siblings(
      const Shard& shard, const Source& source) const;
  [[nodiscard]] std::optional<SiblingReplica> find_readable_replica(const Shard& shard) const;
  // Returns whether a recovery from the node's `source` loses at most what has been accepted.
  [[nodiscard]] bool is_accepted(const Shard& shard, NodeIndex node_index,
                                 const Source& source) const;
  [[nodiscard]] RecoveryState find_state(const Shard& shard, const Source& source) const;
  // Returns whether the node reads all fields of RecoverReplica.
  [[nodiscard]] bool can_send_current_format(NodeIndex node_index) const;

  ControlEnvironment& environment_;
  const ControlOptions& options_;
  const NodeMonitor& monitor_;
  LayoutEditor& editor_;
  JobRunner& jobs_;
  std::map<ShardId, Acceptance> acceptances_;
};

}  // namespace mpp

#pragma once

#include "engine/control/control_summary.h"
#include "engine/control/job_runner.h"

namespace mpp {

// Gives a lost shard a new replica. A shard is lost if none of its listed replicas is on a node
// that is up. README.md has the rules. Each method requires a lost shard.
class ShardRecovery {
 public:
  ShardRecovery(ControlEnvironment& environment, const ControlOptions& options,
                const NodeMonitor& monitor, LayoutEditor& editor, JobRunner& jobs)
      : environment_(environment),
        options_(options),
        monitor_(monitor),
        editor_(editor),
        jobs_(jobs) {}

  // Chooses the best copy on the connected nodes. `targets` are preferred for an empty replica.
  [[nodiscard]] LostShard plan_recovery(const Shard& shard,
                                        std::span<const NodeIndex> targets) const;
  // Starts the job for `plan`, if it loses no commit or the operator has accepted the loss.
  void start_recovery(const Shard& shard, const LostShard& plan);
  // Fences the listed replicas. Precondition: plan.state is kNeedsAcceptance.
  void accept_data_loss(const LostShard& plan);

 private:
  // Returns nullopt if the node is not connected, or has not reported its replicas.
  [[nodiscard]] std::optional<RecoverySource> find_source(const Shard& shard,
                                                          NodeIndex node_index) const;
  [[nodiscard]] RecoveryState find_state(const Shard& shard, RecoverySource source) const;

  ControlEnvironment& environment_;
  const ControlOptions& options_;
  const NodeMonitor& monitor_;
  LayoutEditor& editor_;
  JobRunner& jobs_;
};

}  // namespace mpp

#pragma once

#include <list>
#include <map>
#include <set>
#include <tuple>

#include "engine/control/layout_editor.h"
#include "engine/control/node_monitor.h"

namespace mpp {

enum class JobKind : uint8_t { kCopy, kSplit, kLeaderChange, kRecovery };

// A change of the map that must exclude a shard's transactions for a moment.
struct ShardJob {
  JobKind kind = JobKind::kCopy;
  ShardId shard_id = kInvalidShardId;
  // The node that gets the new replica or the leadership. For a split, the leader.
  NodeIndex node_index = 0;
  // The job is abandoned unless these replicas stay listed: the source of a copy, the new leader,
  // or all replicas of a shard that is split.
  std::vector<ReplicaLocation> sources;
  bool verifies_local_files = false;
  std::vector<RepairSource> repair_sources;
  bool keeps_damaged_files = false;
  bool removes_obsolete_files = false;
  std::vector<SplitPart> parts;
  // An upper bound for the size of the files that the job writes on each of its nodes.
  uint64_t byte_count = 0;
  // The shard's commits are slow anyway, so the first wait for the lock is longer.
  bool is_urgent = false;
  // The request of a recovery, without its `replica`.
  RecoverReplica recovery;
  // The recovery replaces replicas that are up. Their commits hold the lock while they wait for the
  // stale mark of its source, so it does not wait for them.
  bool is_takeover = false;
  // A recovery is abandoned unless the shard stays exactly like this.
  std::optional<Shard> lost_shard;
};

// Runs jobs through the same phases: publish a map version that names the new replicas, build them
// in rounds, lock the shard, run the last round, publish the result and unlock.
class JobRunner {
 public:
  JobRunner(ControlEnvironment& environment, const ControlOptions& options, NodeMonitor& monitor,
            LayoutEditor& editor)
      : environment_(environment), options_(options), monitor_(monitor), editor_(editor) {}

  // Returns false while an earlier failure delays the next attempt.
  [[nodiscard]] bool may_start(JobKind kind, ShardId shard_id, NodeIndex node_index) const;
  void start_job(ShardJob job);
  // Delays the next attempt of the job, for longer after each failure.
  void record_failure(const ShardJob& job, const std::string& reason);
  void clear_failures();
  // While an operator waits for the balance, a split or leadership transfer holds back new writers
  // for as long as the recent transactions have lasted.
  void set_operator_waiting(bool is_waiting) { is_operator_waiting_ = is_waiting; }

  // Abandons the jobs that involve `disconnected_nodes`, and moves the others on.
  void advance_jobs(ControlTime now, std::span<const NodeIndex> disconnected_nodes);
  // Returns false if the reply does not answer a request of a current job.
  bool handle_reply(uint64_t request_id, const ReplicaReply& reply);

  [[nodiscard]] uint32_t get_job_count() const { return jobs_.size(); }
  // Without `node_index`, considers the jobs for all nodes.
  [[nodiscard]] bool has_job(JobKind kind, ShardId shard_id,
                             std::optional<NodeIndex> node_index = {}) const;
  // Returns the number of copies and splits that read or write on the node.
  [[nodiscard]] size_t count_transfers(NodeIndex node_index) const;
  // Returns whether the node's disk has no room for `job` beside the copies and splits that write
  // there. They would share the free space and all fail, although each may fit by itself.
  [[nodiscard]] bool must_wait_for_space(const ShardJob& job, NodeIndex node_index) const;
  // Returns the nodes to which a copy has been failing for ControlOptions::repair_delay.
  [[nodiscard]] std::set<NodeIndex> list_failing_nodes() const;
  // Returns the reason of a failure that no success has followed, or an empty string.
  [[nodiscard]] std::string get_last_error() const;
  // Returns the replicas of the jobs that were abandoned since the last call, by node.
  std::vector<std::pair<NodeIndex, ShardReplica>> take_abandoned_replicas() {
    return std::exchange(abandoned_replicas_, {});
  }

 private:
  enum class Phase : uint8_t { kStarting, kBuilding, kLocking, kLastRound, kPublishing, kDone };

  struct RunningJob : ShardJob {
    Phase phase = Phase::kStarting;
    // The id of the new replicas.
    ReplicaId replica_id = 0;
    // The map version for which the phase kPublishing waits.
    ReplicaId final_version = 0;
    // When the phase kLocking or kLastRound began.
    ControlTime phase_start_time{};
    std::set<uint64_t> unanswered_request_ids;
    int round_count = 0;
    uint64_t round_byte_count = 0;
    uint64_t total_byte_count = 0;
    // From each reply of a split's latest round.
    std::vector<std::vector<TableDivision>> divisions;
    std::vector<StorageDistribution> distributions;
    // The job is abandoned if this is not empty.
    std::string error;
  };

  struct Failure {
    int count = 0;
    ControlTime first_time{};
    ControlTime retry_time{};
    std::string message;
  };

  [[nodiscard]] ControlTime get_lock_timeout(const ShardJob& job) const;
  // Returns whether the job takes a leadership from a node that is about to be stopped.
  [[nodiscard]] bool is_handover(const ShardJob& job) const;
  // See ControlEnvironment::try_acquire_lock().
  [[nodiscard]] bool is_deferrable(const ShardJob& job) const;
  // At least get_lock_timeout().
  [[nodiscard]] ControlTime get_drain_timeout(const ShardJob& job) const;
  [[nodiscard]] std::string describe_job(const ShardJob& job) const;
  [[nodiscard]] std::string find_abort_reason(const RunningJob& job,
                                              std::span<const NodeIndex> disconnected_nodes) const;
  // Returns whether the job has entered another phase.
  bool advance_phase(RunningJob& job);
  void start_round(RunningJob& job, bool is_last_round);
  // Returns why the replicas' parts must not be published, or an empty string.
  std::string check_parts(const RunningJob& job);
  void apply_result(const RunningJob& job);
  void release_lock(const RunningJob& job);
  void abandon_job(const RunningJob& job);

  ControlEnvironment& environment_;
  const ControlOptions& options_;
  NodeMonitor& monitor_;
  LayoutEditor& editor_;
  ControlTime now_{};
  // No job requests a write lock before this time. The delay is shared by all jobs, because a
  // transaction writes many shards: with a delay per job, some job would nearly always be waiting
  // for a long transaction, and new transactions would queue behind that job.
  ControlTime next_write_lock_time_{};
  bool is_operator_waiting_ = false;
  // See SplitReplica.
  std::set<StorageId> round_robin_storage_ids_;
  std::list<RunningJob> jobs_;
  std::map<std::tuple<JobKind, ShardId, NodeIndex>, Failure> failures_;
  std::vector<std::pair<NodeIndex, ShardReplica>> abandoned_replicas_;
};

// Returns "shard N" or "the replicated shard".
std::string describe_shard(ShardId shard_id);

}  // namespace mpp

#pragma once

// Compares the WAL that this server has replayed with what the data nodes know.

#include <chrono>
#include <span>

#include "coordinator/failover/replayed_cluster.h"
#include "coordinator/failover/vote_requests.h"
#include "postgres/settings.h"

namespace mpp {

// The ids that the end of recovery skips, and the records that it writes, would hide lost commits.
CommitProgress read_replayed_progress();
// Returns the progress that the disk had when this server started.
CommitProgress read_start_progress();

// Asks the data nodes whether they know a commit that this standby has not replayed.
struct ReplayCheck {
  ReplayedCluster cluster;
  CommitProgress disk_progress;
  std::unique_ptr<CandidateClient> client;
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();

  // Returns whether the replies so far allow an election for `record`, or nullopt if they do so
  // unless a silent node objects before the deadline.
  [[nodiscard]] std::optional<bool> evaluate_replies(const ElectionRecord& record) const;
  // Returns whether no node has objected, and only optional ones have missed the deadline.
  [[nodiscard]] bool have_all_nodes_accepted(ReplayedCluster::Replies replies) const;
  // Returns whether a read may rely on this disk, or nullopt while more replies may decide that.
  std::optional<bool> poll_read_confirmation(const ElectionRecord& record);
  // Starts the check again, and returns true, if `replies` name nodes that it has not asked.
  bool ask_further_nodes(ReplayedCluster::Replies replies);

 private:
  // Unless the disk is accepted by nodes that have kept running, every other node gets `period`.
  [[nodiscard]] bool is_objection_period_over(
      ReplayedCluster::Replies replies,
      std::chrono::milliseconds period = get_peer_timeout()) const;
};

// Returns nullopt if no layout has been replayed, or the replay has advanced meanwhile.
std::optional<ReplayCheck> start_replay_check(CommitProgress disk_progress);

// A voter may have lost its vote for the coordinator with its disk, or have been restored from a
// backup, or follow a disk that has won an earlier record. An attached standby has flushed every
// commit and epoch that a node knows. Returns false if it has not replayed one of those epochs.
bool correct_repeated_votes(std::optional<CommitProgress> disk_progress,
                            std::span<std::optional<VoteReply>> votes);

}  // namespace mpp

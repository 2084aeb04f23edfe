#pragma once

#include <array>
#include <chrono>

#include "coordinator/cluster/shared/cluster_file.h"
#include "transaction/failover/election.h"

namespace mpp {

// What a standby knows about the data nodes, and concludes from their replies to a disk check.
class ReplayedCluster {
 public:
  // By node index.
  using Replies = std::span<const std::optional<DiskCheckReply>>;

  // Returns nullopt if no layout has been replayed. The caller must discard the result if the
  // replay has advanced during the call. Throws Error or PostgresError.
  static std::optional<ReplayedCluster> read_state();

  [[nodiscard]] const std::vector<Voter>& get_nodes() const { return nodes_; }
  [[nodiscard]] bool has_epoch(uint64_t epoch_id) const {
    return history_.epoch_ids.contains(epoch_id);
  }

  // Returns whether the node has seen a commit or an epoch that the standby lacks.
  [[nodiscard]] bool is_objection(const std::optional<DiskCheckReply>& reply) const;
  // Returns whether the witnesses cannot have acknowledged a commit that this disk lacks.
  [[nodiscard]] bool have_witnesses_accepted(Replies replies) const;
  // Returns whether these nodes would confirm the standby's disk after its promotion.
  [[nodiscard]] bool is_disk_accepted(Replies replies) const;
  // Returns whether no commit can have been acknowledged that the standby lacks.
  [[nodiscard]] bool is_read_confirmed(Replies replies, const ElectionRecord& record) const;

 private:
  [[nodiscard]] bool has_current_disk(Replies replies, NodeIndex node_index) const;
  [[nodiscard]] bool have_added_nodes_accepted(Replies replies) const;

  std::vector<Voter> nodes_;
  // Half of one of these sets stores each later commit, or an earlier change of the set.
  std::array<std::set<NodeIndex>, 2> node_sets_;
  // The nodes that may know a later commit.
  std::set<NodeIndex> awaited_nodes_;
  // Those of them that the layout lacks.
  std::set<NodeIndex> added_nodes_;
  // The nodes of a growth that has not begun need not exist, so an election awaits them only until
  // then. Its requests last for at least kVoteTimeout.
  std::chrono::steady_clock::time_point added_node_deadline_;
  // Most of these may store a later commit instead.
  std::set<NodeIndex> witnesses_;
  ReplayedHistory history_;
};

}  // namespace mpp

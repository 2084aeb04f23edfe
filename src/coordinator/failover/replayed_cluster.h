#pragma once

#include <array>

#include "coordinator/cluster/shared/cluster_file.h"
#include "engine/control/cluster_layout.h"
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
  [[nodiscard]] const std::vector<ClusterNode>& get_layout_nodes() const { return layout_nodes_; }
  [[nodiscard]] bool has_epoch(uint64_t epoch_id) const {
    return history_.epoch_ids.contains(epoch_id);
  }

  // Returns the value for VoteRequest::known_node_count.
  [[nodiscard]] size_t get_known_node_count() const {
    return can_ask_for_nodes_ ? entry_count_ : 0;
  }
  // Appends the nodes that only a data node's configuration lists. Returns whether there were any;
  // `replies` then no longer belongs to this object.
  bool add_further_nodes(Replies replies);

  // Returns whether a node has seen a commit or an epoch that the standby lacks.
  [[nodiscard]] bool has_objection(Replies replies) const;
  // The same for the nodes whose disks belong to this very cluster, whose objections stay true.
  [[nodiscard]] bool has_final_objection(Replies replies) const;
  // Returns whether the witnesses cannot have acknowledged a commit that this disk lacks.
  [[nodiscard]] bool have_witnesses_accepted(Replies replies) const;
  // Returns whether these nodes would confirm the standby's disk after its promotion.
  [[nodiscard]] bool has_accepting_quorum(Replies replies) const;
  // Returns whether those nodes have kept running since `record`, and so cannot have old disks.
  [[nodiscard]] bool has_running_quorum(Replies replies, const ElectionRecord& record) const;
  // Returns whether the nodes have answered without which no election may start.
  [[nodiscard]] bool have_required_nodes_answered(Replies replies) const;
  // Returns the nodes that may know a later commit, and have not answered.
  [[nodiscard]] std::vector<Voter> list_silent_nodes(Replies replies) const;
  // Returns whether no commit can have been acknowledged that the standby lacks.
  [[nodiscard]] bool is_read_confirmed(Replies replies, const ElectionRecord& record) const;

 private:
  [[nodiscard]] bool has_current_disk(Replies replies, NodeIndex node_index) const;
  [[nodiscard]] bool is_objection(Replies replies, NodeIndex node_index) const;
  [[nodiscard]] bool has_confirming_quorum(Replies replies, const auto& is_counted) const;

  std::vector<ClusterNode> layout_nodes_;
  // Those, and then the nodes that a later resize may have added.
  std::vector<Voter> nodes_;
  // The number of configuration entries that those cover. An entry can have two addresses.
  size_t entry_count_ = 0;
  // Half of one of these sets stores each later commit, or an earlier change of the set.
  std::array<std::set<NodeIndex>, 2> node_sets_;
  // The nodes that may know a later commit.
  std::set<NodeIndex> awaited_nodes_;
  // Those of them that are drained or missing in the layout. They are no voters, so the election
  // itself would not wait for them.
  std::set<NodeIndex> required_nodes_;
  // Most of these may store a later commit instead.
  std::set<NodeIndex> witnesses_;
  ReplayedHistory history_;
  bool can_ask_for_nodes_ = false;
  bool may_have_had_more_nodes_ = false;
};

}  // namespace mpp

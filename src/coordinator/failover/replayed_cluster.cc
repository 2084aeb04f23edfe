#include "coordinator/failover/replayed_cluster.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "common/default_timeouts.h"
#include "coordinator/cluster/dispatcher/layout_file.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"
#include "transaction/quorum.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {
namespace {

size_t count_replies(const std::set<NodeIndex>& nodes, ReplayedCluster::Replies replies) {
  return std::ranges::count_if(
      nodes, [&](NodeIndex index) { return index < replies.size() && replies[index].has_value(); });
}

}  // namespace

std::optional<ReplayedCluster> ReplayedCluster::read_state() {
  std::optional<ReplayedCluster> cluster;
  // An auxiliary process has a resource owner for buffers, and cannot start a transaction.
  if (!AmWalReceiverProcess()) call_postgres(StartTransactionCommand);
  if (const std::optional<ClusterLayout> layout = read_replayed_layout()) {
    cluster.emplace();
    // A resize may have added the further configured nodes after this disk was copied.
    std::vector<ClusterNode> nodes = layout->nodes;
    std::ranges::copy(get_configured_nodes() | std::views::drop(nodes.size()),
                      std::back_inserter(nodes));
    for (const ClusterNode& node : nodes) cluster->nodes_.push_back({node.host, node.port});
    cluster->node_sets_ = {read_quorum_nodes(*layout), list_nodes_with_replicas(layout->map)};
    cluster->awaited_nodes_ = cluster->node_sets_[0];
    cluster->awaited_nodes_.insert(cluster->node_sets_[1].begin(), cluster->node_sets_[1].end());
    for (NodeIndex index = 0; index < nodes.size(); ++index) {
      if (nodes[index].is_drained) continue;
      cluster->awaited_nodes_.insert(index);
      if (index >= layout->nodes.size()) cluster->added_nodes_.insert(index);
    }
    cluster->added_node_deadline_ = std::chrono::steady_clock::now() + kVoteTimeout / 2;
    cluster->witnesses_ = read_witnesses();
    cluster->history_ = read_replayed_history();
  }
  if (!AmWalReceiverProcess()) call_postgres(CommitTransactionCommand);
  return cluster;
}

bool ReplayedCluster::is_objection(const std::optional<DiskCheckReply>& reply) const {
  return reply && (reply->is_requester_outdated ||
                   (reply->cluster_id == history_.cluster_id && !has_epoch(reply->epoch_id)));
}

bool ReplayedCluster::has_current_disk(Replies replies, NodeIndex node_index) const {
  const std::optional<DiskCheckReply>& reply = replies[node_index];
  return reply && reply->cluster_id == history_.cluster_id && reply->node_index == node_index &&
         reply->vote_number >= history_.vote_numbers[node_index];
}

bool ReplayedCluster::have_witnesses_accepted(Replies replies) const {
  const auto is_accepted = [&](NodeIndex index) {
    return index < replies.size() && has_current_disk(replies, index) &&
           !is_objection(replies[index]);
  };
  return has_witness_confirmation_quorum(std::ranges::count_if(witnesses_, is_accepted),
                                         witnesses_.size());
}

bool ReplayedCluster::have_added_nodes_accepted(Replies replies) const {
  return std::ranges::all_of(added_nodes_, [&](NodeIndex index) {
    const std::optional<DiskCheckReply>& reply = replies[index];
    if (!reply) return std::chrono::steady_clock::now() >= added_node_deadline_;
    return reply->cluster_id != history_.cluster_id || !is_objection(reply);
  });
}

bool ReplayedCluster::is_disk_accepted(Replies replies) const {
  if (!have_added_nodes_accepted(replies)) return false;
  return std::ranges::all_of(node_sets_, [&](const std::set<NodeIndex>& nodes) {
    const auto is_accepted = [&](NodeIndex index) { return has_current_disk(replies, index); };
    const size_t accepted_count = std::ranges::count_if(nodes, is_accepted);
    return std::ranges::none_of(nodes,
                                [&](NodeIndex index) { return is_objection(replies[index]); }) &&
           has_activation_quorum(
               {accepted_count, count_replies(nodes, replies), have_witnesses_accepted(replies)},
               nodes.size());
  });
}

// A node that has restarted since `record` may have a disk that lacks a commit, but is newer than
// the replayed vote numbers. As in an election, it counts only if all nodes answer.
bool ReplayedCluster::is_read_confirmed(Replies replies, const ElectionRecord& record) const {
  const bool have_all_answered = count_replies(awaited_nodes_, replies) == awaited_nodes_.size();
  return std::ranges::all_of(node_sets_, [&](const std::set<NodeIndex>& nodes) {
    const auto is_accepted = [&](NodeIndex index) {
      if (index >= replies.size()) return false;
      const std::optional<DiskCheckReply>& reply = replies[index];
      return reply && !is_objection(reply) && has_current_disk(replies, index) &&
             (have_all_answered ||
              std::ranges::count(record.voters, reply->incarnation, &Voter::incarnation) > 0);
    };
    return has_confirmation_quorum(std::ranges::count_if(nodes, is_accepted), nodes.size()) &&
           has_witness_confirmation_quorum(std::ranges::count_if(witnesses_, is_accepted),
                                           witnesses_.size());
  });
}

}  // namespace mpp

#include "coordinator/failover/replayed_cluster.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/cluster_version.h"
#include "coordinator/cluster/dispatcher/layout_file.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/optional_nodes.h"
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
    const std::vector<ClusterNode> nodes = list_known_nodes(layout->nodes, get_configured_nodes());
    for (const ClusterNode& node : nodes) cluster->nodes_.push_back({node.host, node.port});
    cluster->node_sets_ = {read_quorum_nodes(*layout), list_nodes_with_replicas(layout->map)};
    cluster->awaited_nodes_ = cluster->node_sets_[0];
    cluster->awaited_nodes_.insert(cluster->node_sets_[1].begin(), cluster->node_sets_[1].end());
    const std::set<NodeIndex> optional_nodes =
        list_optional_nodes(*layout, read_running_drained_nodes());
    for (NodeIndex index = 0; index < nodes.size(); ++index) {
      const bool is_optional = optional_nodes.contains(index);
      if (!is_optional) cluster->awaited_nodes_.insert(index);
      if (!is_optional && (nodes[index].is_drained || index >= layout->nodes.size()))
        cluster->required_nodes_.insert(index);
    }
    std::vector<Voter> former_nodes;
    // The operator's file may be later than this server's start.
    for (const auto& [index, node] : read_required_nodes()) {
      const Voter address{node.host, node.port};
      if (index < nodes.size()) {
        const bool is_in_use = index < layout->nodes.size() && !nodes[index].is_drained;
        // A new machine may have taken the entry. The former one need not answer.
        if (!is_in_use && cluster->nodes_[index] != address)
          former_nodes.push_back(std::exchange(cluster->nodes_[index], address));
        continue;
      }
      cluster->awaited_nodes_.insert(cluster->nodes_.size());
      cluster->required_nodes_.insert(cluster->nodes_.size());
      cluster->nodes_.push_back(address);
    }
    cluster->entry_count_ = cluster->nodes_.size();
    cluster->nodes_.insert(cluster->nodes_.end(), former_nodes.begin(), former_nodes.end());
    cluster->layout_nodes_ = layout->nodes;
    cluster->can_ask_for_nodes_ = layout->cluster_version >= kFurtherNodesVersion;
    cluster->may_have_had_more_nodes_ = may_have_had_more_nodes(*layout);
    cluster->witnesses_ = read_witnesses();
    cluster->history_ = read_replayed_history();
  }
  if (!AmWalReceiverProcess()) call_postgres(CommitTransactionCommand);
  return cluster;
}

bool ReplayedCluster::add_further_nodes(Replies replies) {
  const auto reply = std::ranges::find_if(replies, [&](const std::optional<DiskCheckReply>& entry) {
    return entry && entry->cluster_id == history_.cluster_id && !entry->further_nodes.empty();
  });
  if (reply == replies.end()) return false;
  for (const Voter& node : (*reply)->further_nodes) {
    // That configuration may also be from before a shrink or a failed growth.
    if (!may_have_had_more_nodes_) awaited_nodes_.insert(nodes_.size());
    nodes_.push_back(node);
    ++entry_count_;
  }
  return true;
}

bool ReplayedCluster::is_objection(Replies replies, NodeIndex node_index) const {
  const std::optional<DiskCheckReply>& reply = replies[node_index];
  if (!reply) return false;
  // Another node may be left over from the cluster whose backup was restored here.
  const bool is_listed = node_sets_[0].contains(node_index) || node_sets_[1].contains(node_index) ||
                         witnesses_.contains(node_index);
  return (is_listed || reply->cluster_id == history_.cluster_id) &&
         (reply->is_requester_outdated ||
          (have_common_origin(reply->cluster_id, history_.cluster_id) &&
           !has_epoch(reply->epoch_id)));
}

bool ReplayedCluster::has_objection(Replies replies) const {
  return std::ranges::any_of(std::views::iota(size_t{0}, replies.size()),
                             [&](NodeIndex index) { return is_objection(replies, index); });
}

bool ReplayedCluster::has_final_objection(Replies replies) const {
  return std::ranges::any_of(std::views::iota(size_t{0}, replies.size()), [&](NodeIndex index) {
    return is_objection(replies, index) && replies[index]->cluster_id == history_.cluster_id;
  });
}

bool ReplayedCluster::has_current_disk(Replies replies, NodeIndex node_index) const {
  const std::optional<DiskCheckReply>& reply = replies[node_index];
  return reply && have_common_origin(reply->cluster_id, history_.cluster_id) &&
         reply->node_index == node_index && reply->vote_number >= history_.vote_numbers[node_index];
}

bool ReplayedCluster::have_witnesses_accepted(Replies replies) const {
  const auto is_accepted = [&](NodeIndex index) {
    return index < replies.size() && has_current_disk(replies, index) &&
           !is_objection(replies, index);
  };
  return has_witness_confirmation_quorum(std::ranges::count_if(witnesses_, is_accepted),
                                         witnesses_.size());
}

bool ReplayedCluster::have_required_nodes_answered(Replies replies) const {
  return count_replies(required_nodes_, replies) == required_nodes_.size();
}

std::vector<Voter> ReplayedCluster::list_silent_nodes(Replies replies) const {
  std::vector<Voter> nodes;
  for (const NodeIndex index : awaited_nodes_) {
    if (index < replies.size() && !replies[index]) nodes.push_back(nodes_[index]);
  }
  return nodes;
}

bool ReplayedCluster::has_accepting_quorum(Replies replies) const {
  return std::ranges::all_of(node_sets_, [&](const std::set<NodeIndex>& nodes) {
    const auto is_accepted = [&](NodeIndex index) { return has_current_disk(replies, index); };
    const size_t accepted_count = std::ranges::count_if(nodes, is_accepted);
    return std::ranges::none_of(nodes,
                                [&](NodeIndex index) { return is_objection(replies, index); }) &&
           has_activation_quorum(
               {accepted_count, count_replies(nodes, replies), have_witnesses_accepted(replies)},
               nodes.size());
  });
}

bool ReplayedCluster::has_confirming_quorum(Replies replies, const auto& is_counted) const {
  const auto is_accepted = [&](NodeIndex index) {
    return index < replies.size() && has_current_disk(replies, index) &&
           !is_objection(replies, index) && is_counted(*replies[index]);
  };
  return std::ranges::all_of(node_sets_, [&](const std::set<NodeIndex>& nodes) {
    return has_confirmation_quorum(std::ranges::count_if(nodes, is_accepted), nodes.size()) &&
           has_witness_confirmation_quorum(std::ranges::count_if(witnesses_, is_accepted),
                                           witnesses_.size());
  });
}

bool ReplayedCluster::has_running_quorum(Replies replies, const ElectionRecord& record) const {
  return has_confirming_quorum(replies, [&](const DiskCheckReply& reply) {
    return std::ranges::count(record.voters, reply.incarnation, &Voter::incarnation) > 0;
  });
}

// A node that has restarted since `record` may have a disk that lacks a commit, but is newer than
// the replayed vote numbers. As in an election, it counts only if all nodes answer.
bool ReplayedCluster::is_read_confirmed(Replies replies, const ElectionRecord& record) const {
  if (count_replies(awaited_nodes_, replies) < awaited_nodes_.size())
    return has_running_quorum(replies, record);
  return has_confirming_quorum(replies, [](const DiskCheckReply&) { return true; });
}

}  // namespace mpp

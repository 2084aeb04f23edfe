#include "coordinator/failover/voters.h"

#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "transaction/failover/coordinator_failover.h"
#include "transaction/quorum.h"

namespace mpp {

std::vector<Voter> list_voters() {
  std::vector<Voter> all_voters;
  std::vector<Voter> available_voters;
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    if (nodes[index].is_drained) continue;
    const NodeStatus& status = get_node_status(index);
    all_voters.push_back({nodes[index].host, nodes[index].port, status.incarnation});
    if (status.get_state() == NodeState::kUp) available_voters.push_back(all_voters.back());
  }
  return available_voters.size() >= kMinAutomaticVoterCount ? available_voters : all_voters;
}

bool are_voters_known() {
  if (get_shared_state().dispatcher_start_count == 0) return false;
  for (NodeIndex index = 0; index < get_cluster_nodes().size(); ++index) {
    const NodeStatus& status = get_node_status(index);
    if (status.incarnation == 0 && status.get_state() == NodeState::kConnecting) return false;
  }
  return true;
}

std::vector<Voter> list_lost_majority(bool is_dispatcher_stalled) {
  std::vector<Voter> lost_nodes;
  size_t active_count = 0;
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    if (nodes[index].is_drained) continue;
    ++active_count;
    if (is_dispatcher_stalled || get_node_status(index).get_state() == NodeState::kDown)
      lost_nodes.push_back({nodes[index].host, nodes[index].port});
  }
  const size_t reachable_count = active_count - lost_nodes.size();
  const bool has_quorum = get_history_state() == HistoryState::kUnconfirmed
                              ? has_confirmation_quorum(reachable_count, active_count)
                              : has_commit_quorum(reachable_count, active_count);
  // A dispatcher that stops, as in a shutdown, marks all nodes as down afterwards.
  if (has_quorum || get_shared_state().dispatcher_process_number < 0) return {};
  return lost_nodes;
}

}  // namespace mpp

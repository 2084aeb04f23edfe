#include "coordinator/cluster/dispatcher/drained_node_record.h"

#include "coordinator/cluster/dispatcher/layout_file.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {
namespace {

// A promoted standby may have put the node into use before it went down.
bool is_stop_confirmed(const NodeStatus& status) {
  return is_history_current_at(status.get_disconnection_time()) || is_standby_shut_down();
}

}  // namespace

void DrainedNodeRecord::run_step() {
  // Otherwise a second start would no longer await a node that the first has missed.
  if (get_history_state() != HistoryState::kConfirmed) return;
  if (!stored_nodes_) {
    call_postgres([] { StartTransactionCommand(); });
    stored_nodes_ = read_running_drained_nodes();
    call_postgres([] { CommitTransactionCommand(); });
  }
  std::set<NodeIndex> running_nodes;
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    const NodeStatus& status = get_node_status(index);
    const NodeState state = status.get_state();
    const bool has_stopped = state != NodeState::kConnecting && is_stop_confirmed(status);
    if (nodes[index].is_drained &&
        (state == NodeState::kUp || (stored_nodes_->contains(index) && !has_stopped)))
      running_nodes.insert(index);
  }
  store_nodes(std::move(running_nodes));
}

void DrainedNodeRecord::clear_nodes() {
  if (!stored_nodes_ || get_history_state() != HistoryState::kConfirmed) return;
  std::set<NodeIndex> nodes = *stored_nodes_;
  std::erase_if(nodes, [](NodeIndex index) {
    const NodeStatus& status = get_node_status(index);
    return status.get_state() == NodeState::kUp || is_stop_confirmed(status);
  });
  store_nodes(std::move(nodes));
}

void DrainedNodeRecord::store_nodes(std::set<NodeIndex> nodes) {
  if (nodes == stored_nodes_) return;
  call_postgres([] { StartTransactionCommand(); });
  flush_running_drained_nodes(nodes);
  call_postgres([] { CommitTransactionCommand(); });
  stored_nodes_ = std::move(nodes);
}

}  // namespace mpp

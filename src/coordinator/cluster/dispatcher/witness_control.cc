#include "coordinator/cluster/dispatcher/witness_control.h"

#include <ranges>

#include "coordinator/cluster/dispatcher/layout_file.h"
#include "coordinator/cluster/shared/cluster_file.h"
#include "coordinator/cluster/shared/commit_pause.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/standby.h"
#include "engine/control/witness_choice.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"
#include "transaction/quorum.h"

extern "C" {
#include "access/xact.h"
}

namespace mpp {
namespace {

// Bounds the cost of a node that reconnects repeatedly.
constexpr std::chrono::milliseconds kCheckInterval{250};

}  // namespace

WitnessControl::WitnessControl(NodeSupervisor& supervisor) : supervisor_(supervisor) {
  for (const NodeIndex index : get_witnesses().nodes) stored_witnesses_.try_emplace(index);
}

void WitnessControl::run_step() {
  if (const auto now = std::chrono::steady_clock::now(); now >= next_check_time_) {
    next_check_time_ = now + kCheckInterval;
    start_change_if_needed();
  }
  if (position_ != 0) continue_change();
}

void WitnessControl::start_change_if_needed() {
  std::set<NodeIndex> candidates = list_nodes_with_replicas();
  const bool are_witnesses_useful =
      are_witnesses_enabled() && should_have_witnesses(candidates.size()) && !are_most_nodes_down();
  std::erase_if(candidates, [](NodeIndex index) {
    const NodeStatus& status = get_node_status(index);
    return status.get_state() != NodeState::kUp || status.vote_number == 0;
  });
  // No node is up until this disk is confirmed, and an unconfirmed disk must keep its witnesses.
  if (candidates.empty()) return;
  const std::set<NodeIndex> witnesses = are_witnesses_useful
                                            ? choose_witnesses(get_cluster_nodes(), candidates)
                                            : std::set<NodeIndex>();
  Generations generations;
  for (const NodeIndex index : witnesses)
    generations[index] = get_node_status(index).get_generation();
  if (generations == stored_witnesses_) return;

  call_postgres([] { StartTransactionCommand(); });
  // The nodes' snapshots in a backup must have no position beyond the coordinator's.
  if (exclude_commit_pause(true)) {
    publish_witnesses({witnesses.begin(), witnesses.end()}, /*are_active=*/false);
    request_.reset();
    // Without its vote number on this disk, a witness with an empty disk would count as accepting.
    log_all_vote_numbers();
    position_ = flush_witnesses(witnesses);
    stored_witnesses_ = std::move(generations);
  }
  call_postgres([] { CommitTransactionCommand(); });
}

void WitnessControl::continue_change() {
  if (!request_) {
    if (!try_replicate_in_dispatcher(position_)) return;
    request_.emplace(supervisor_, position_);
  }
  const std::set<NodeIndex> nodes = list_quorum_nodes();
  request_->send_to_nodes(nodes);
  const size_t stored_count = std::ranges::count_if(
      request_->get_stored_nodes(), [&](NodeIndex index) { return nodes.contains(index); });
  if (!has_witness_change_quorum(stored_count, nodes.size())) return;
  const auto witnesses = std::views::keys(stored_witnesses_);
  publish_witnesses({witnesses.begin(), witnesses.end()}, /*are_active=*/true);
  position_ = 0;
}

}  // namespace mpp

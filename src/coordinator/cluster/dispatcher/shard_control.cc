#include "coordinator/cluster/dispatcher/shard_control.h"

#include "common/fault_point.h"
#include "common/log.h"
#include "coordinator/cluster/dispatcher/layout_file.h"
#include "coordinator/cluster/shared/commit_pause.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/optional_nodes.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/cluster/shared/shard_locks.h"
#include "coordinator/cluster/shared/standby.h"
#include "coordinator/cluster/shared/version_negotiation.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"
#include "transaction/quorum.h"

extern "C" {
#include "access/xact.h"
#include "utils/timestamp.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kStepInterval{50};
// A longer time between two steps means that the dispatcher was paused or blocked.
constexpr std::chrono::milliseconds kMaxStepDuration{250};

ControlOptions make_options(std::vector<ClusterNode> nodes) {
  return {std::move(nodes),   get_target_copy_count(),  get_failover_delay(),
          get_repair_delay(), get_slow_flush_latency(), get_peer_timeout(),
          get_repair_delay()};
}

}  // namespace

ShardControl::ShardControl(NodeSupervisor& supervisor, const ClusterLayout& layout)
    : supervisor_(supervisor),
      nodes_(layout.nodes),
      controller_(*this, layout, make_options(nodes_)) {
  if (get_control_state().is_newly_promoted.exchange(false)) controller_.skip_recovery_delay();
  // The previous dispatcher has stopped before its change of the set of nodes took effect.
  if (list_quorum_nodes() != list_nodes_with_replicas()) controller_.republish_layout();
}

bool ShardControl::handle_message(const NodeMessage& message) {
  if (position_request_ && position_request_->handle_message(message)) return has_event_ = true;
  if (witnesses_.handle_message(message)) return true;
  const bool is_handled = std::visit(
      [&]<typename Body>(const Body& body) {
        if constexpr (std::is_constructible_v<ReplicaReply, std::in_place_type_t<Body>, Body>) {
          return controller_.handle_reply(message.node_index, message.control.request_id, body);
        }
        return false;
      },
      message.control.body);
  // A node's report of its replicas is not urgent, so it does not wake the controller before its
  // next regular step.
  has_event_ |= is_handled && !std::holds_alternative<ListReplicasReply>(message.control.body);
  return is_handled;
}

std::chrono::milliseconds ShardControl::run_due_work() {
  ControlState& state = get_control_state();
  const uint64_t request_count = state.request_count;
  const bool has_request = request_count != state.handled_request_count;
  const auto elapsed = std::chrono::floor<ControlTime>(Clock::now() - last_step_time_);
  if (!std::exchange(has_event_, false) && !has_request && elapsed < kStepInterval)
    return kStepInterval - elapsed;
  last_step_time_ += elapsed;
  controller_time_ += std::min(elapsed, kMaxStepDuration);

  apply_session_requests();
  update_quorum();
  witnesses_.run_step();
  update_cluster_version();
  controller_.run_step(controller_time_);
  update_nodes();
  drained_nodes_.run_step();
  if (has_request || last_step_time_ >= next_summary_time_) {
    next_summary_time_ = last_step_time_ + kStepInterval;
    state.summary.write_value(controller_.make_summary());
    state.handled_request_count = request_count;
  }
  return kStepInterval;
}

// In a partition, followers on both sides miss their votes. Removing them all would leave shards on
// each side, and no query could reach them all. The controller must therefore know which side reads
// avoid, and gets the requests only after new probes. The sessions repeat them until then.
void ShardControl::report_missing_votes() {
  // The probes of the first two rounds may have been sent before the first request.
  constexpr uint64_t kAwaitedRoundCount = 3;
  constexpr ControlTime kProbeTimeout{2000};
  constexpr ControlTime kMaxRequestInterval{1000};
  auto requests = take_replica_removal_requests();
  std::erase_if(requests, [&](const auto& request) {
    return controller_.try_mark_stale(request.first, request.second, GetCurrentTimestamp());
  });
  if (requests.empty()) return;
  ReadRouting& routing = get_read_routing();
  // Probes are rare while no read runs.
  ++routing.read_count;
  if (std::exchange(last_removal_request_time_, controller_time_) <
      controller_time_ - kMaxRequestInterval) {
    first_removal_request_time_ = controller_time_;
    first_probe_round_ = routing.probe_round_count;
  }
  if (routing.probe_round_count < first_probe_round_ + kAwaitedRoundCount &&
      controller_time_ < first_removal_request_time_ + kProbeTimeout) {
    return;
  }
  for (const auto& [shard_id, replica] : requests)
    controller_.report_missing_vote(shard_id, replica);
}

void ShardControl::apply_session_requests() {
  ControlState& state = get_control_state();
  report_missing_votes();
  if (state.are_storages_upgraded) controller_.finish_upgrade();
  if (state.is_retry_requested.exchange(false)) controller_.retry_jobs();
  if (state.is_data_loss_accepted.exchange(false)) {
    // The fence needs that version, and the loss may be that of the node which has prevented it.
    // mppctl repeats the request, which has no effect until then.
    if (get_cluster_version() < kVerifiedRecoveryVersion)
      controller_.raise_cluster_version(find_running_cluster_version());
    controller_.accept_data_loss(state.accepted_loss.read_value(),
                                 state.ambiguous_storage_ids.read_value());
  }
  if (const uint64_t version = state.requested_nodes.get_version();
      version != applied_nodes_version_ &&
      controller_.try_set_options(make_options(state.requested_nodes.read_value()))) {
    applied_nodes_version_ = version;
  }
}

void ShardControl::update_quorum() {
  std::atomic<bool>& is_minority_accepted = get_control_state().is_minority_accepted;
  const bool is_minority = are_most_nodes_down();
  if (!is_minority) is_minority_accepted = false;
  lacks_quorum_ = is_minority && !is_minority_accepted;
}

void ShardControl::update_nodes() {
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    if (const uint64_t handshake_id = supervisor_.get_outdated_disk_id(index);
        handshake_id != 0 && controller_.may_invalidate_replicas(index)) {
      supervisor_.accept_outdated_disk(index, handshake_id);
    }
    const uint32_t generation = get_node_status(index).get_generation();
    const std::pair announcement(generation, map->version);
    if (get_node_status(index).is_reachable(generation) &&
        std::exchange(announcements_[index], announcement) != announcement) {
      supervisor_.send({index, generation}, {.body = AnnounceShardMap{*map}});
    }
  }
}

void ShardControl::update_cluster_version() {
  const uint32_t active_version = get_cluster_version();
  if (active_version < get_supported_versions().max) {
    controller_.raise_cluster_version(find_common_cluster_version(
        [&](NodeIndex index) { return controller_.is_node_replaced(index); }));
  }
  // A node may have returned with an older release before the new version was published.
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    const NodeStatus& status = get_node_status(index);
    const uint32_t generation = status.get_generation();
    if (status.is_reachable(generation) && status.max_cluster_version < active_version)
      supervisor_.disconnect({index, generation}, "it does not support the new cluster version");
  }
}

NodeConnection ShardControl::get_connection(NodeIndex node_index) {
  const NodeStatus& status = get_node_status(node_index);
  const uint32_t generation = status.get_generation();
  const bool is_up = status.is_reachable(generation);
  auto& stop_deadline = get_control_state().stop_deadlines[node_index];
  if (!is_up) stop_deadline = Clock::time_point();
  const ReadRouting::Node& routing = get_read_routing().nodes[node_index];
  const AvoidanceReason reason = routing.avoidance_reason;
  return {.is_up = is_up,
          .generation = generation,
          .has_timed_out = supervisor_.has_timed_out(node_index),
          .has_invalid_disk = supervisor_.get_outdated_disk_id(node_index) != 0,
          .has_empty_disk = supervisor_.has_empty_disk(node_index),
          .is_stopping = last_step_time_ < stop_deadline.load(),
          .flush_latency = status.flush_latency,
          .is_silent = routing.is_silent,
          .has_slow_network = reason == AvoidanceReason::kSlowNetwork,
          .is_partitioned = reason == AvoidanceReason::kPartitioned,
          .is_partition_suspected = routing.is_partition_suspected,
          .is_needed_for_quorum = lacks_quorum_,
          .max_cluster_version = status.max_cluster_version};
}

uint64_t ShardControl::send_request(NodeIndex node_index, uint32_t generation,
                                    ReplicaRequest request) {
  const uint64_t request_id = supervisor_.allocate_request_id();
  std::visit(
      [&](auto& body) {
        supervisor_.send({node_index, generation}, {request_id, std::move(body)});
      },
      request);
  return request_id;
}

// The nodes build and drop replicas on the word of a layout, so an older disk of the coordinator
// must be detected. That disk asks the nodes of its own map, which are the previous set.
bool ShardControl::try_store_layout_position() {
  const std::set<NodeIndex> listed_nodes = list_quorum_nodes();
  if (!position_request_) position_request_.emplace(supervisor_, layout_position_);
  const size_t up_count = position_request_->send_to_nodes(listed_nodes);
  const std::set<NodeIndex>& stored_nodes = position_request_->get_stored_nodes();
  // A node with an invalid disk confirms no start, and is activated only after its removal.
  const size_t invalid_count = std::ranges::count_if(listed_nodes, [&](NodeIndex index) {
    return supervisor_.get_outdated_disk_id(index) != 0 && !stored_nodes.contains(index);
  });
  return has_node_set_change_quorum(stored_nodes.size(), invalid_count, listed_nodes.size()) ||
         (get_control_state().is_minority_accepted && stored_nodes.size() >= up_count);
}

void ShardControl::write_layout(const ClusterLayout& layout) {
  position_request_.reset();
  hit_fault_point("shard_map_before_flush");
  call_postgres([] { StartTransactionCommand(); });
  // A backup takes the nodes' snapshots in its pause, and needs the map that belongs to them.
  layout_position_ = exclude_commit_pause(true) ? flush_layout(layout, list_quorum_nodes()) : 0;
  call_postgres([] { CommitTransactionCommand(); });
  hit_fault_point("shard_map_after_flush");
}

bool ShardControl::try_publish_layout(const ClusterLayout& layout) {
  if (layout_position_ == 0) write_layout(layout);
  if (layout_position_ == 0 || !try_replicate_in_dispatcher(layout_position_) ||
      !try_store_layout_position())
    return false;
  call_postgres([] { StartTransactionCommand(); });
  publish_shard_map(layout, list_nodes_with_replicas(layout.map));
  // A commit that the previous nodes have acknowledged precedes this record.
  clear_previous_nodes();
  call_postgres([] { CommitTransactionCommand(); });
  if (nodes_ != layout.nodes) {
    discard_required_nodes(std::exchange(nodes_, layout.nodes));
    supervisor_.update_endpoints();
  }
  next_summary_time_ = {};
  return true;
}

bool ShardControl::try_acquire_lock(ShardLockKind kind, ShardId shard_id, bool is_deferrable) {
  const bool is_acquired = try_acquire_exclusive_shard_lock(kind, shard_id, is_deferrable);
  // If the lock is not free yet, the last session that holds it wakes the dispatcher when it
  // releases it.
  has_event_ |= !is_acquired;
  return is_acquired;
}

void ShardControl::release_lock(ShardLockKind kind, ShardId shard_id) {
  release_exclusive_shard_lock(kind, shard_id);
}

bool ShardControl::is_outcome_forgotten(Gxid gxid) {
  return find_outcome(gxid) == Outcome::kUnknown;
}

Gxid ShardControl::try_assign_fence_gxid() {
  call_postgres([] { StartTransactionCommand(); });
  const Gxid gxid = try_assign_durable_gxid();
  call_postgres([] { CommitTransactionCommand(); });
  return gxid;
}

void ShardControl::log_event(const std::string& message) { write_log(message); }

}  // namespace mpp

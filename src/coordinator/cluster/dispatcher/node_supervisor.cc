#include "coordinator/cluster/dispatcher/node_supervisor.h"

#include <asio/post.hpp>

#include <array>
#include <filesystem>

#include "common/backup_and_standby.h"
#include "common/log.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/dispatcher_watchdog.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/publication.h"
#include "coordinator/cluster/shared/register_state.h"
#include "postgres/settings.h"

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kReleasedReconnectDelay{500};

// Numbers are recorded here, and not by the session that counts the vote. Otherwise a node could
// vote, come back with an old disk and pass the handshake before the vote is counted.
void record_vote_number(NodeStatus& status, const ControlBody& body) {
  if (const auto* vote = std::get_if<PrepareTransactionReply>(&body)) {
    raise_atomic(status.vote_number, vote->vote_number);
  } else if (const auto* report = std::get_if<SynchronizeNodeReply>(&body)) {
    raise_atomic(status.vote_number, report->vote_number);
  } else if (const auto* build = std::get_if<ReplicaBuildReply>(&body)) {
    raise_atomic(status.vote_number, build->vote_number);
  }
}

std::vector<ShardId> list_initial_shards(NodeIndex node_index) {
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  const ReplicaLocation initial_replica{node_index, kInitialReplicaId};
  std::vector<ShardId> shard_ids;
  if (std::ranges::count(map->replicated_shard.replicas, initial_replica) > 0)
    shard_ids.push_back(kReplicatedShardId);
  for (const Shard& shard : map->shards) {
    if (std::ranges::count(shard.replicas, initial_replica) > 0) shard_ids.push_back(shard.id);
  }
  return shard_ids;
}

std::string describe_register_wait() {
  const RegisterState& state = get_register_state();
  const std::string names = state.voter_status.read_value().missing_names;
  if (names.empty()) {
    return fmt::format("the coordinator is waiting for its {}",
                       state.is_standby_missing ? "standby" : "voters");
  }
  return fmt::format(
      "{} data nodes that could show that its disk is old; if they are lost, run \"mppctl start "
      "--force\" (missing: {})",
      kDiskCheckWaitPrefix, names);
}

bool is_node_redundant(NodeIndex node_index) {
  return std::ranges::none_of(get_shard_map()->shards, [&](const Shard& shard) {
    return shard.replicas.size() == 1 && shard.get_leader_node() == node_index &&
           !shard.is_fenced() && shard.find_current_removed_replica() == nullptr;
  });
}

}  // namespace

NodeSupervisor::NodeSupervisor(MeshOptions options, ClusterHistory history,
                               const ClusterLayout& layout, uint64_t start_position,
                               size_t max_session_count, std::function<void()> wake_main_thread)
    : first_vote_number_(layout.first_vote_number),
      history_(std::move(history)),
      initial_node_count_(layout.nodes.size()),
      start_position_(start_position),
      wake_main_thread_(std::move(wake_main_thread)),
      mesh_(std::move(options),
            {.on_message = [this](Message message) { handle_message(std::move(message)); },
             .on_connect = [this](NodeIndex index) { start_handshake(index); },
             .on_disconnect =
                 [this](NodeIndex index, const std::string& reason) {
                   nodes_[index].has_timed_out = mesh_.has_timed_out(index);
                   nodes_[index].outdated_disk_id = 0;
                   nodes_[index].deferred_activation.reset();
                   if (!nodes_[index].is_released) set_node_state(index, NodeState::kDown, reason);
                   router_.announce_node_loss(index);
                 },
             .on_connect_failure =
                 [this](NodeIndex index, const ErrorInfo& error) {
                   nodes_[index].is_released = false;
                   const bool is_unreachable = error.sqlstate == sqlstate::kConnectionFailure;
                   set_node_state(index, is_unreachable ? NodeState::kDown : NodeState::kRefused,
                                  error.message);
                 }}),
      router_(mesh_, kMaxNodeCount, max_session_count) {
  schedule_heartbeat();
  mesh_.start();
}

NodeSupervisor::~NodeSupervisor() {
  router_.stop();
  send_queued_outcomes();
  mesh_.stop();
  for (NodeIndex index = 0; index < get_data_nodes().size(); ++index) {
    get_node_status(index).set_state(NodeState::kDown, "the dispatcher has stopped");
  }
  std::error_code ignored;
  std::filesystem::remove(kDispatcherSocketPath, ignored);
}

void NodeSupervisor::send(NodeRoute route, const ControlMessage& control) {
  const SendBatch batch;
  send_queued_outcomes_to_node(mesh_, route.node_index);
  send_on_route(mesh_, route, encode_control_message({route.node_index}, control));
}

void NodeSupervisor::send_queued_outcomes() {
  for (NodeIndex index = 0; index < get_data_nodes().size(); ++index) {
    send_queued_outcomes_to_node(mesh_, index);
  }
}

void NodeSupervisor::disconnect(NodeRoute route, std::string reason) {
  asio::post(mesh_.get_io_context(), [this, route, reason = std::move(reason)] {
    if (get_node_status(route.node_index).is_reachable(route.generation)) {
      mesh_.disconnect(route.node_index, reason);
    }
  });
}

std::vector<NodeMessage> NodeSupervisor::take_messages() {
  const MutexLock lock(mutex_);
  return std::exchange(messages_, {});
}

EpochPosition NodeSupervisor::get_epoch_position(NodeIndex node_index) const {
  return {.epoch_id = history_.epochs.back().id,
          .position = get_shared_state().durable_gxid + 1,
          .cluster_id = history_.cluster_id,
          .node_index = node_index,
          .timeline = history_.timeline,
          .commit_position = get_durable_gxid_position(),
          .cluster_version = get_cluster_version()};
}

void NodeSupervisor::update_endpoints() {
  const size_t node_count = get_node_count();
  std::vector<Endpoint> endpoints = get_data_nodes();
  endpoints.resize(node_count);
  asio::post(mesh_.get_io_context(), [this, endpoints = std::move(endpoints)] {
    mesh_.set_endpoints(endpoints);
    for (size_t index = endpoints.size(); index < get_data_nodes().size(); ++index) {
      if (const auto node_index = static_cast<NodeIndex>(index);
          get_node_status(node_index).get_state() == NodeState::kRefused)
        set_node_state(node_index, NodeState::kDown, "the node was removed from the cluster");
    }
  });
}

void NodeSupervisor::accept_outdated_disk(NodeIndex node_index, uint64_t outdated_disk_id) {
  asio::post(mesh_.get_io_context(), [=, this] {
    if (nodes_[node_index].outdated_disk_id != outdated_disk_id) return;
    nodes_[node_index].outdated_disk_id = 0;
    activate_node(node_index, true);
  });
}

void NodeSupervisor::schedule_heartbeat() {
  ++get_shared_state().dispatcher_heartbeat;
  heartbeat_timer_.expires_after(kDispatcherHeartbeatInterval);
  heartbeat_timer_.async_wait([this](const asio::error_code& error) {
    if (error) return;
    run_deferred_activations();
    hang_watchdog_.run_tick(kDispatcherHeartbeatInterval);
    schedule_heartbeat();
  });
}

void NodeSupervisor::start_handshake(NodeIndex node_index) {
  if (!nodes_[node_index].is_released)
    get_node_status(node_index).set_state(NodeState::kConnecting);
  send_handshake_request(node_index, GetNodeState{});
}

// A node that an old disk had activated would lack the epochs of the current disk, and reject it.
void NodeSupervisor::activate_node(NodeIndex node_index, bool is_disk_outdated) {
  NodeStatus& status = get_node_status(node_index);
  if (!wait_for_publication(start_position_, {})) {
    nodes_[node_index].deferred_activation = is_disk_outdated;
    return status.set_state(NodeState::kConnecting, describe_register_wait());
  }
  if (status.get_last_error().starts_with(kDiskCheckWaitPrefix))
    status.set_state(NodeState::kConnecting, "it waited for the other data nodes");
  uint64_t& min_vote_number = nodes_[node_index].min_vote_number;
  min_vote_number = kActivationVoteGap +
                    std::max({min_vote_number, first_vote_number_, status.vote_number.load()});
  send_handshake_request(node_index,
                         ActivateNode{.epoch = get_epoch_position(node_index),
                                      .min_vote_number = min_vote_number,
                                      .is_disk_outdated = is_disk_outdated,
                                      .initial_shard_ids = list_initial_shards(node_index)});
}

void NodeSupervisor::send_handshake_request(NodeIndex node_index, ControlBody request) {
  const uint64_t request_id = nodes_[node_index].handshake_request_id = allocate_request_id();
  mesh_.send(encode_control_message({node_index}, {request_id, std::move(request)}));
}

void NodeSupervisor::run_deferred_activations() {
  if (get_history_state() == HistoryState::kOutdated) return release_connected_nodes();
  for (NodeIndex index = 0; index < get_data_nodes().size(); ++index) {
    if (const auto is_disk_outdated = std::exchange(nodes_[index].deferred_activation, {}))
      activate_node(index, *is_disk_outdated);
  }
}

// A node accepts one coordinator at a time, so this one must not keep a node that follows another.
void NodeSupervisor::release_node(NodeIndex node_index, const std::string& reason) {
  nodes_[node_index].is_released = true;
  set_node_state(node_index, NodeState::kRefused, reason);
  mesh_.delay_reconnection(node_index, kReleasedReconnectDelay);
  mesh_.disconnect(node_index, reason);
}

void NodeSupervisor::release_connected_nodes() {
  for (NodeIndex index = 0; index < get_node_count(); ++index) {
    if (mesh_.is_connected(index)) release_node(index, std::string(get_history_rejection()));
  }
}

void NodeSupervisor::check_node_state(NodeIndex node_index, const GetNodeStateReply& state) {
  const bool is_listed = list_nodes_with_replicas().contains(node_index);
  // Another node may be left over from the cluster whose backup was restored here. One that a
  // resize is adding only fails that resize.
  const bool may_object = is_listed || (state.epoch.cluster_id == history_.cluster_id &&
                                        node_index < initial_node_count_);
  if (may_object && is_superseded(history_, state)) {
    is_superseded_ = true;
    wake_main_thread_();
  }
  if (const uint32_t version = get_cluster_version(); !state.versions.contains(version)) {
    return release_node(
        node_index, fmt::format("it supports cluster versions {} to {}, but version {} is active",
                                state.versions.min, state.versions.max, version));
  }
  get_node_status(node_index).max_cluster_version = state.versions.max;
  Node& node = nodes_[node_index];
  node.is_released = false;
  get_node_status(node_index).incarnation = state.incarnation;
  const std::optional<DiskMismatch> mismatch = find_disk_mismatch(history_, node_index, state);
  node.has_accepted_disk |= !mismatch;
  // A new coordinator beside the nodes of a cluster may be that cluster's, without its volume.
  if (mismatch && history_.epochs.size() == 1 &&
      std::ranges::none_of(nodes_, &Node::has_accepted_disk)) {
    get_register_state().is_new_cluster = false;
  }
  if (may_object && mismatch && mismatch->is_coordinator_outdated) {
    reject_history(fmt::format(
        "{} (data node \"{}\"){}", mismatch->reason, get_data_nodes()[node_index].name,
        is_listed ? "" : "; if that is intended, stop the node, and restart the coordinator"));
  }
  if (get_history_state() == HistoryState::kOutdated) return release_connected_nodes();
  if (!mismatch) {
    activate_node(node_index, false);
  } else if (mismatch->is_node_outdated) {
    node.has_empty_disk = state.epoch.epoch_id == 0;
    node.outdated_disk_id = allocate_request_id();
    // No operator needs to act if the shard controller can remove the node's replicas.
    set_node_state(node_index,
                   is_node_redundant(node_index) ? NodeState::kDown : NodeState::kRefused,
                   mismatch->reason);
  } else {
    release_node(node_index, mismatch->reason);
  }
}

void NodeSupervisor::continue_handshake(NodeIndex node_index, const ControlBody& reply) {
  if (const auto* error = std::get_if<ErrorInfo>(&reply)) {
    mesh_.disconnect(node_index, error->message);
  } else if (const auto* state = std::get_if<GetNodeStateReply>(&reply)) {
    check_node_state(node_index, *state);
  } else {
    set_node_state(node_index, NodeState::kUp);
    wake_main_thread_();
  }
}

// An exception closes the node's connection.
void NodeSupervisor::handle_message(Message message) {
  const NodeIndex node_index = message.source.node_index;
  NodeStatus& status = get_node_status(node_index);
  const bool is_up = status.get_state() == NodeState::kUp;
  if (message.destination.session_id != 0) {
    if (!is_up) return;
    if (is_vote(message)) record_vote_number(status, decode_control_message(message).body);
    return router_.forward_to_session(std::move(message));
  }
  ControlMessage control = decode_control_message(message);
  if (is_up) {
    if (const auto* reply = std::get_if<ProbeNodeReply>(&control.body)) {
      return prober_.handle_reply(node_index, *reply);
    }
    record_vote_number(status, control.body);
    {
      const MutexLock lock(mutex_);
      messages_.push_back({node_index, std::move(control)});
    }
    wake_main_thread_();
  } else if (control.request_id == nodes_[node_index].handshake_request_id) {
    continue_handshake(node_index, control.body);
  }
}

void NodeSupervisor::set_node_state(NodeIndex node_index, NodeState state,
                                    const std::string& error) {
  // The next node with a removed node's index would inherit its refusal, which fails a resize.
  if (state == NodeState::kRefused && node_index >= get_node_count()) state = NodeState::kDown;
  get_node_status(node_index).set_state(state, error);
  const std::string description =
      state == NodeState::kUp
          ? "is up"
          : fmt::format("is {}: {}", state == NodeState::kDown ? "down" : "refused", error);
  if (std::exchange(nodes_[node_index].logged_state, description) != description) {
    write_log(fmt::format("data node \"{}\" {}", get_data_nodes()[node_index].name, description));
  }
}

}  // namespace mpp

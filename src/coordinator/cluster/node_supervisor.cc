#include "coordinator/cluster/node_supervisor.h"

#include <asio/post.hpp>

#include <filesystem>

#include "common/log.h"
#include "coordinator/cluster/current_shard_map.h"
#include "coordinator/cluster/dispatcher_watchdog.h"
#include "host/settings.h"

namespace mpp {
namespace {

// Numbers are recorded here, and not by the session that counts the vote. Otherwise a node could
// vote, come back with an old disk and pass the handshake before the vote is counted.
void record_vote_number(NodeStatus& status, const ControlBody& body) {
  if (const auto* vote = std::get_if<PrepareTransactionReply>(&body)) {
    raise_atomic(status.vote_number, vote->vote_number);
  } else if (const auto* report = std::get_if<SynchronizeNodeReply>(&body)) {
    raise_atomic(status.vote_number, report->vote_number);
  }
}

std::vector<ShardId> list_initial_shards(NodeIndex node_index) {
  std::vector<ShardId> shard_ids = {kReplicatedShardId};
  for (const Shard& shard : get_shard_map()->shards) {
    if (shard.find_replica(node_index) != nullptr) shard_ids.push_back(shard.id);
  }
  return shard_ids;
}

}  // namespace

NodeSupervisor::NodeSupervisor(MeshOptions options, ClusterHistory history,
                               size_t max_session_count, std::function<void()> wake_main_thread)
    : endpoints_(options.data_nodes),
      history_(std::move(history)),
      wake_main_thread_(std::move(wake_main_thread)),
      handshake_request_ids_(endpoints_.size()),
      logged_states_(endpoints_.size()),
      mesh_(std::move(options),
            {.on_message = [this](Message message) { handle_message(std::move(message)); },
             .on_connect = [this](NodeIndex index) { start_handshake(index); },
             .on_disconnect =
                 [this](NodeIndex index, const std::string& reason) {
                   set_node_state(index, NodeState::kDown, reason);
                   if (failover_) failover_->handle_disconnect(index);
                   router_.announce_node_loss(index);
                 },
             .on_connect_failure =
                 [this](NodeIndex index, const ErrorInfo& error) {
                   const bool is_unreachable = error.sqlstate == sqlstate::kConnectionFailure;
                   set_node_state(index, is_unreachable ? NodeState::kDown : NodeState::kRefused,
                                  error.message);
                 }}),
      router_(mesh_, endpoints_.size(), max_session_count) {
  if (!get_mirrors().empty()) {
    failover_.emplace(
        mesh_, FailoverController::Callbacks{
                   wake_main_thread_, [this] { return allocate_request_id(); },
                   [this](NodeIndex index) { send_handshake_request(index, GetNodeState{}); }});
  }
  schedule_heartbeat();
  mesh_.start();
}

NodeSupervisor::~NodeSupervisor() {
  router_.stop();
  send_queued_outcomes();
  mesh_.stop();
  for (NodeIndex index = 0; index < endpoints_.size(); ++index) {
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
  for (NodeIndex index = 0; index < endpoints_.size(); ++index) {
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
  const std::lock_guard lock(mutex_);
  return std::exchange(messages_, {});
}

EpochPosition NodeSupervisor::get_epoch_position(NodeIndex node_index) const {
  return {.epoch_id = history_.epochs.back().id,
          .position = get_shared_state().durable_gxid + 1,
          .cluster_id = history_.cluster_id,
          .node_index = node_index,
          .timeline = history_.timeline};
}

void NodeSupervisor::write_pair_records() {
  if (failover_) failover_->write_records();
}

void NodeSupervisor::schedule_heartbeat() {
  ++get_shared_state().dispatcher_heartbeat;
  heartbeat_timer_.expires_after(kDispatcherHeartbeatInterval);
  heartbeat_timer_.async_wait([this](const asio::error_code& error) {
    if (!error) schedule_heartbeat();
  });
}

void NodeSupervisor::start_handshake(NodeIndex node_index) {
  get_node_status(node_index).set_state(NodeState::kConnecting);
  const auto request = failover_ ? failover_->handle_connect(node_index) : GetNodeState{};
  if (request) send_handshake_request(node_index, *request);
}

void NodeSupervisor::refuse_node(NodeIndex node_index, const std::string& reason) {
  if (failover_) failover_->handle_refusal(node_index, reason.starts_with("the coordinator"));
  const bool is_mirror = failover_ && failover_->is_trying_mirror(node_index);
  set_node_state(node_index, NodeState::kRefused,
                 (is_mirror ? "its mirror cannot take over: " : "") + reason);
}

void NodeSupervisor::send_handshake_request(NodeIndex node_index, ControlBody request) {
  const uint64_t request_id = handshake_request_ids_[node_index] = allocate_request_id();
  mesh_.send(encode_control_message({node_index}, {request_id, std::move(request)}));
}

void NodeSupervisor::continue_handshake(NodeIndex node_index, const ControlBody& reply) {
  if (const auto* error = std::get_if<ErrorInfo>(&reply)) {
    if (error->sqlstate == sqlstate::kObjectNotInPrerequisiteState) {
      return refuse_node(node_index, error->message);
    }
    mesh_.disconnect(node_index, error->message);
  } else if (const auto* state = std::get_if<GetNodeStateReply>(&reply)) {
    if (is_superseded(history_, *state)) {
      is_superseded_ = true;
      wake_main_thread_();
    }
    if (const auto mismatch = find_disk_mismatch(history_, node_index, *state)) {
      return refuse_node(node_index, *mismatch);
    }
    if (failover_ && !failover_->accept_server(node_index)) return;
    get_node_status(node_index).incarnation = state->incarnation;
    send_handshake_request(node_index,
                           ActivateNode{.epoch = get_epoch_position(node_index),
                                        .initial_shard_ids = list_initial_shards(node_index)});
  } else {
    if (failover_) failover_->handle_activation(node_index);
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
    if (failover_ && failover_->handle_message(node_index, control)) return;
    if (const auto* reply = std::get_if<ProbeNodeReply>(&control.body)) {
      return prober_.handle_reply(node_index, *reply);
    }
    record_vote_number(status, control.body);
    {
      const std::lock_guard lock(mutex_);
      messages_.push_back({node_index, std::move(control)});
    }
    wake_main_thread_();
  } else if (control.request_id == handshake_request_ids_[node_index]) {
    continue_handshake(node_index, control.body);
  }
}

void NodeSupervisor::set_node_state(NodeIndex node_index, NodeState state,
                                    const std::string& error) {
  // While the mirror can take over, no operator needs to act.
  if (state == NodeState::kRefused && get_node_status(node_index).may_fail_over)
    state = NodeState::kDown;
  // The primary's error stays, and the attempts to reach the mirror do not fill the log.
  if (state == NodeState::kDown && failover_ && failover_->is_trying_mirror(node_index)) {
    return get_node_status(node_index).set_state(state);
  }
  get_node_status(node_index).set_state(state, error);
  const std::string description =
      state == NodeState::kUp
          ? "is up"
          : fmt::format("is {}: {}", state == NodeState::kDown ? "down" : "refused", error);
  if (std::exchange(logged_states_[node_index], description) != description) {
    write_log(fmt::format("data node \"{}\" {}", endpoints_[node_index].name, description));
  }
}

}  // namespace mpp

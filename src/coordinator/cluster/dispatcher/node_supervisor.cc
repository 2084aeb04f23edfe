#include "coordinator/cluster/dispatcher/node_supervisor.h"

#include <asio/post.hpp>

#include <array>
#include <filesystem>

#include "common/backup_and_standby.h"
#include "common/log.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/dispatcher_watchdog.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "postgres/settings.h"

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kReleasedReconnectDelay{500};
constexpr char kRestartWaitReason[] =
    "it has restarted while at most half of the data nodes are up, so the coordinator waits for "
    "its standby or "
    "for all data nodes; if they are lost, run \"mppctl start --force\"";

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

// Returns the nodes that may store the position of the next commit.
std::set<NodeIndex> list_position_nodes() {
  std::set<NodeIndex> nodes = list_nodes_with_replicas();
  nodes.merge(list_quorum_nodes());
  for (const NodeIndex index : get_witnesses().nodes) nodes.insert(index);
  return nodes;
}

// Half of the nodes do not suffice, because the other half can elect the standby and commit.
bool has_active_quorum() {
  const std::set<NodeIndex> nodes = list_quorum_nodes();
  const size_t up_count = std::ranges::count_if(
      nodes, [](NodeIndex index) { return get_node_status(index).get_state() == NodeState::kUp; });
  return has_confirmation_quorum(up_count, nodes.size()) ||
         get_control_state().is_minority_accepted;
}

bool is_node_redundant(NodeIndex node_index) {
  return std::ranges::none_of(get_shard_map()->shards, [&](const Shard& shard) {
    return shard.replicas.size() == 1 && shard.get_leader_node() == node_index &&
           !shard.is_fenced() && shard.find_current_removed_replica() == nullptr;
  });
}

}  // namespace

NodeSupervisor::NodeSupervisor(MeshOptions options, ClusterHistory history, bool is_restored,
                               const ClusterLayout& layout, std::set<NodeIndex> optional_nodes,
                               size_t max_session_count, std::function<void()> wake_main_thread)
    : first_vote_number_(layout.first_vote_number),
      history_(std::move(history)),
      initial_node_count_(layout.nodes.size()),
      optional_nodes_(std::move(optional_nodes)),
      wake_main_thread_(std::move(wake_main_thread)),
      upgrade_objection_deadline_(std::chrono::steady_clock::now() + options.peer_timeout),
      added_node_check_(is_restored ? std::nullopt
                                    : std::make_optional<AddedNodeCheck>(options, optional_nodes_)),
      mesh_(std::move(options),
            {.on_message = [this](Message message) { handle_message(std::move(message)); },
             .on_connect = [this](NodeIndex index) { start_handshake(index); },
             .on_disconnect =
                 [this](NodeIndex index, const std::string& reason) {
                   nodes_[index].has_timed_out = mesh_.has_timed_out(index);
                   nodes_[index].outdated_disk_id = 0;
                   nodes_[index].deferred_activation.reset();
                   nodes_[index].answer_time.reset();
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
    if (!is_standby_accepted()) request_standby_acceptance();
    run_deferred_activations();
    hang_watchdog_.run_tick(kDispatcherHeartbeatInterval);
    schedule_heartbeat();
  });
}

// After a pause, the nodes' states may be outdated. Any request that they answer at once will do.
void NodeSupervisor::request_standby_acceptance() {
  const uint64_t token = get_last_standby_token();
  if (get_control_state().is_minority_accepted) return accept_restarted_standby(token);
  if (!standby_acceptance_ || standby_acceptance_->stream_token != token)
    standby_acceptance_ = StandbyAcceptance{token, allocate_request_id()};
  for (const NodeIndex index : list_quorum_nodes()) {
    if (get_node_status(index).get_state() == NodeState::kUp)
      mesh_.send(
          encode_control_message({index}, {standby_acceptance_->request_id, GetQueryProgress{}}));
  }
}

void NodeSupervisor::count_standby_acceptance(NodeIndex node_index) {
  std::set<NodeIndex>& replied_nodes = standby_acceptance_->replied_nodes;
  replied_nodes.insert(node_index);
  const std::set<NodeIndex> nodes = list_quorum_nodes();
  const size_t replied_count =
      std::ranges::count_if(nodes, [&](NodeIndex index) { return replied_nodes.contains(index); });
  if (has_confirmation_quorum(replied_count, nodes.size()) &&
      standby_acceptance_->stream_token == get_last_standby_token())
    accept_restarted_standby(standby_acceptance_->stream_token);
}

void NodeSupervisor::start_handshake(NodeIndex node_index) {
  if (!nodes_[node_index].is_released)
    get_node_status(node_index).set_state(NodeState::kConnecting);
  send_handshake_request(node_index, GetNodeState{});
}

// The standby may have replaced this coordinator, and a restarted node may have a disk from before
// that. Once activated, it would count as a node that has kept running.
bool NodeSupervisor::may_activate_node(NodeIndex node_index) const {
  const Node& node = nodes_[node_index];
  if (!node.has_restarted || has_active_quorum() ||
      (node.answer_time && is_history_current_at(*node.answer_time)))
    return true;
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    // A crashed process resets the time of the disconnection.
    const bool is_stopped =
        nodes[index].is_drained &&
        ((optional_nodes_.contains(index) && !nodes_[index].has_answered) ||
         is_history_current_at(get_node_status(index).get_disconnection_time()));
    if (!nodes_[index].answer_time && !is_stopped) return false;
  }
  return true;
}

// A node that an old disk had activated would lack the epochs of the current disk, and reject it.
void NodeSupervisor::activate_node(NodeIndex node_index, bool is_disk_outdated) {
  if (get_history_state() != HistoryState::kConfirmed) {
    nodes_[node_index].deferred_activation = is_disk_outdated;
    return;
  }
  if (!may_activate_node(node_index)) {
    nodes_[node_index].deferred_activation = is_disk_outdated;
    return get_node_status(node_index).set_state(NodeState::kConnecting, kRestartWaitReason);
  }
  if (NodeStatus& status = get_node_status(node_index);
      status.get_last_error().starts_with(kDiskCheckWaitPrefix) ||
      status.get_last_error() == kRestartWaitReason) {
    status.set_state(NodeState::kConnecting, "it waited for the other data nodes");
  }
  uint64_t& min_vote_number = nodes_[node_index].min_vote_number;
  min_vote_number = kActivationVoteGap + std::max({min_vote_number, first_vote_number_,
                                                   get_node_status(node_index).vote_number.load()});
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

ActivationReplies NodeSupervisor::count_replies(const std::set<NodeIndex>& listed_nodes,
                                                bool Node::* has_accepted) const {
  const auto count_nodes = [&](const auto& indexes, bool Node::* flag) -> size_t {
    return std::ranges::count_if(indexes, [&](NodeIndex index) { return nodes_[index].*flag; });
  };
  const std::vector<NodeIndex> witnesses = get_witnesses().nodes;
  return {.accepted_count = count_nodes(listed_nodes, has_accepted),
          .answered_count = count_nodes(listed_nodes, &Node::has_answered),
          .have_witnesses_accepted = has_witness_confirmation_quorum(
              count_nodes(witnesses, has_accepted), witnesses.size())};
}

// A node without replicas may have got some after this disk was copied. An optional one is awaited
// only until it has proved unreachable.
std::set<NodeIndex> NodeSupervisor::list_awaited_nodes() const {
  std::set<NodeIndex> awaited_nodes = list_position_nodes();
  for (NodeIndex index = 0; index < get_node_count(); ++index) {
    if (!optional_nodes_.contains(index) ||
        get_node_status(index).get_state() == NodeState::kConnecting)
      awaited_nodes.insert(index);
  }
  if (added_node_check_) awaited_nodes.merge(added_node_check_->list_missing_nodes());
  std::erase_if(awaited_nodes, [&](NodeIndex index) { return nodes_[index].has_answered; });
  return awaited_nodes;
}

// A restarted node may have an old disk from the time of the coordinator's, which cannot tell. So
// a quorum is conclusive only without such nodes. Otherwise each node must have had its say.
void NodeSupervisor::check_confirmation() {
  if (const auto objection =
          added_node_check_ ? added_node_check_->poll_objection(history_) : std::nullopt) {
    reject_history(*objection);
    return release_connected_nodes();
  }
  bool has_quorum = true;
  bool has_conclusive_quorum = true;
  const bool is_half_enough =
      is_half_of_nodes_allowed() && std::chrono::steady_clock::now() >= upgrade_objection_deadline_;
  // A disk from within a change of the set of nodes may lack a commit of either set.
  for (const std::set<NodeIndex>& nodes : {list_quorum_nodes(), list_nodes_with_replicas()}) {
    const ActivationReplies replies = count_replies(nodes, &Node::has_accepted_disk);
    const ActivationReplies running = count_replies(nodes, &Node::has_accepted_without_restart);
    has_quorum &= has_activation_quorum(replies, nodes.size());
    has_conclusive_quorum &=
        (has_confirmation_quorum(running.accepted_count, nodes.size()) &&
         running.have_witnesses_accepted) ||
        (is_half_enough && has_upgrade_activation_quorum(replies.accepted_count, nodes.size()));
  }
  const std::set<NodeIndex> awaited_nodes = list_awaited_nodes();
  if (has_conclusive_quorum) return confirm_history();
  if (has_quorum && awaited_nodes.empty()) {
    if (!added_node_check_ || !added_node_check_->is_pending()) confirm_history();
    return;
  }
  set_awaited_nodes(awaited_nodes);
  const std::string reason = fmt::format(
      "{} {} data nodes, which could show that its disk is old; if they are lost, run \"mppctl "
      "start --force\" (missing: {})",
      kDiskCheckWaitPrefix, has_quorum ? "all" : "most",
      awaited_nodes.empty() ? "witnesses with their disks" : format_awaited_nodes());
  for (NodeIndex index = 0; index < get_data_nodes().size(); ++index) {
    if (nodes_[index].deferred_activation)
      get_node_status(index).set_state(NodeState::kConnecting, reason);
  }
}

void NodeSupervisor::run_deferred_activations() {
  if (get_history_state() == HistoryState::kUnconfirmed) check_confirmation();
  if (get_history_state() != HistoryState::kUnconfirmed) added_node_check_.reset();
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
  const bool is_listed = list_position_nodes().contains(node_index);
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
  node.has_accepted_without_restart |= !mismatch && state.was_activated;
  node.has_answered |= !mismatch || mismatch->is_node_outdated;
  node.has_restarted = !state.was_activated;
  if (!mismatch || mismatch->is_node_outdated) node.answer_time = std::chrono::steady_clock::now();
  // A new coordinator beside the nodes of a cluster may be that cluster's, without its volume.
  if (mismatch && history_.epochs.size() == 1 &&
      std::ranges::none_of(nodes_, &Node::has_accepted_disk)) {
    revoke_history_confirmation();
  }
  if (may_object && mismatch && mismatch->is_coordinator_outdated) {
    reject_history(fmt::format(
        "{} (data node \"{}\"){}", mismatch->reason, get_data_nodes()[node_index].name,
        is_listed ? "" : "; if that is intended, stop the node, and restart the coordinator"));
  }
  run_deferred_activations();
  if (get_history_state() == HistoryState::kOutdated) return release_connected_nodes();
  if (!mismatch) {
    activate_node(node_index, false);
    if (node.deferred_activation) run_deferred_activations();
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
    if (standby_acceptance_ && control.request_id == standby_acceptance_->request_id)
      return count_standby_acceptance(node_index);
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

#pragma once

#include <functional>
#include <set>
#include <vector>

#include "common/mutex.h"
#include "coordinator/cluster/dispatcher/added_node_check.h"
#include "coordinator/cluster/dispatcher/hang_watchdog.h"
#include "coordinator/cluster/dispatcher/node_prober.h"
#include "coordinator/cluster/dispatcher/session_router.h"
#include "coordinator/cluster/shared/cluster_file.h"
#include "engine/protocol.h"
#include "transaction/quorum.h"

namespace mpp {

struct NodeMessage {
  NodeIndex node_index = 0;
  ControlMessage control;
};

// The dispatcher's network thread: it owns the mesh, checks each node's disk before the node counts
// as up, and records vote numbers. The public methods are for the main thread.
class NodeSupervisor {
 public:
  // `wake_main_thread` is called when a message has arrived or a node has come up.
  // `is_restored` is true at the first start of a restored backup. `optional_nodes` is the result
  // of list_optional_nodes().
  NodeSupervisor(MeshOptions options, ClusterHistory history, bool is_restored,
                 const ClusterLayout& layout, std::set<NodeIndex> optional_nodes,
                 size_t max_session_count, std::function<void()> wake_main_thread);
  // Joins the threads and marks all nodes as down.
  ~NodeSupervisor();

  // Drops the message unless the node is up and its connection has that generation.
  void send(NodeRoute route, const ControlMessage& control);
  // See outcome_queue.h.
  void send_queued_outcomes();
  // Closes the node's connection, if it still has that generation.
  void disconnect(NodeRoute route, std::string reason);
  // Returns the messages that nodes have sent to the dispatcher itself.
  std::vector<NodeMessage> take_messages();
  [[nodiscard]] EpochPosition get_epoch_position(NodeIndex node_index) const;
  // Returns whether a node has reported that it follows a promoted standby.
  [[nodiscard]] bool has_seen_successor() const { return is_superseded_; }
  // Connects to the nodes of get_cluster_nodes(), and to no others.
  void update_endpoints();
  // Returns whether the node's last connection was closed because of its silence.
  [[nodiscard]] bool has_timed_out(NodeIndex node_index) const {
    return nodes_[node_index].has_timed_out;
  }
  // Returns an id of the handshake in which the node was refused for an old or empty disk, or 0 if
  // it is not refused for that reason.
  [[nodiscard]] uint64_t get_outdated_disk_id(NodeIndex node_index) const {
    return nodes_[node_index].outdated_disk_id;
  }
  // Returns whether the node presented an empty disk in its last handshake.
  [[nodiscard]] bool has_empty_disk(NodeIndex node_index) const {
    return nodes_[node_index].has_empty_disk;
  }
  // Activates a node that was refused in the handshake `outdated_disk_id`. The node then marks its
  // replicas as incomplete. Precondition: ShardController::may_invalidate_replicas().
  void accept_outdated_disk(NodeIndex node_index, uint64_t outdated_disk_id);
  // Thread-safe.
  uint64_t allocate_request_id() { return next_request_id_++; }

 private:
  struct Node {
    // The request whose reply continues the handshake.
    uint64_t handshake_request_id = 0;
    // ActivateNode::min_vote_number of the last activation.
    uint64_t min_vote_number = 0;
    // Whether the node has presented its own disk, or an empty one, to this dispatcher.
    bool has_answered = false;
    // Whether that disk was its current one, as far as this coordinator can tell.
    bool has_accepted_disk = false;
    // Whether, in addition, an earlier coordinator has checked that disk since the node's start.
    bool has_accepted_without_restart = false;
    // When the node presented its own disk or an empty one, on its current connection.
    std::optional<std::chrono::steady_clock::time_point> answer_time;
    // Whether no coordinator had then activated it since its start.
    bool has_restarted = false;
    // ActivateNode::is_disk_outdated of an activation that waits for the history's confirmation.
    std::optional<bool> deferred_activation;
    // Whether the node's state is kRefused although it has no connection.
    bool is_released = false;
    // The last state change in the log, which is not repeated.
    std::string logged_state;
    std::atomic<bool> has_timed_out = false;
    std::atomic<bool> has_empty_disk = false;
    std::atomic<uint64_t> outdated_disk_id = 0;
  };

  // The requests that were sent to the nodes after an answer of the standby's run `stream_token`.
  struct StandbyAcceptance {
    uint64_t stream_token = 0;
    uint64_t request_id = 0;
    std::set<NodeIndex> replied_nodes = {};
  };

  void schedule_heartbeat();
  void request_standby_acceptance();
  void count_standby_acceptance(NodeIndex node_index);
  void start_handshake(NodeIndex node_index);
  [[nodiscard]] bool may_activate_node(NodeIndex node_index) const;
  void activate_node(NodeIndex node_index, bool is_disk_outdated);
  [[nodiscard]] ActivationReplies count_replies(const std::set<NodeIndex>& listed_nodes,
                                                bool Node::* has_accepted) const;
  [[nodiscard]] std::set<NodeIndex> list_awaited_nodes() const;
  void check_confirmation();
  void run_deferred_activations();
  void check_node_state(NodeIndex node_index, const GetNodeStateReply& state);
  void release_node(NodeIndex node_index, const std::string& reason);
  void release_connected_nodes();
  void send_handshake_request(NodeIndex node_index, ControlBody request);
  void continue_handshake(NodeIndex node_index, const ControlBody& reply);
  void handle_message(Message message);
  void set_node_state(NodeIndex node_index, NodeState state, const std::string& error = {});

  const uint64_t first_vote_number_;
  const ClusterHistory history_;
  const size_t initial_node_count_;
  const std::set<NodeIndex> optional_nodes_;
  const std::function<void()> wake_main_thread_;
  // The nodes that are up have answered by then.
  const std::chrono::steady_clock::time_point upgrade_objection_deadline_;
  std::atomic<uint64_t> next_request_id_ = generate_random_id();
  std::atomic<bool> is_superseded_ = false;
  std::vector<Node> nodes_{kMaxNodeCount};
  std::optional<StandbyAcceptance> standby_acceptance_;
  // Empty once the history is confirmed or rejected.
  std::optional<AddedNodeCheck> added_node_check_;
  Mutex mutex_;
  std::vector<NodeMessage> messages_ ABSL_GUARDED_BY(mutex_);
  TcpMesh mesh_;
  asio::steady_timer heartbeat_timer_{mesh_.get_io_context()};
  SessionRouter router_;
  NodeProber prober_{mesh_, router_};
  HangWatchdog hang_watchdog_;
};

}  // namespace mpp

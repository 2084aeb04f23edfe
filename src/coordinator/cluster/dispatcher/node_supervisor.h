#pragma once

#include <functional>
#include <vector>

#include "common/mutex.h"
#include "coordinator/cluster/dispatcher/hang_watchdog.h"
#include "coordinator/cluster/dispatcher/node_prober.h"
#include "coordinator/cluster/dispatcher/session_router.h"
#include "coordinator/cluster/shared/cluster_file.h"
#include "engine/control/cluster_layout.h"
#include "engine/protocol.h"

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
  // No node is activated before `start_position` is published.
  NodeSupervisor(MeshOptions options, ClusterHistory history, const ClusterLayout& layout,
                 uint64_t start_position, size_t max_session_count,
                 std::function<void()> wake_main_thread);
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
    // Whether the node has presented its current disk to this dispatcher.
    bool has_accepted_disk = false;
    // ActivateNode::is_disk_outdated of an activation that waits for the register.
    std::optional<bool> deferred_activation;
    // Whether the node's state is kRefused although it has no connection.
    bool is_released = false;
    // The last state change in the log, which is not repeated.
    std::string logged_state;
    std::atomic<bool> has_timed_out = false;
    std::atomic<bool> has_empty_disk = false;
    std::atomic<uint64_t> outdated_disk_id = 0;
  };

  void schedule_heartbeat();
  void start_handshake(NodeIndex node_index);
  void activate_node(NodeIndex node_index, bool is_disk_outdated);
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
  const uint64_t start_position_;
  const std::function<void()> wake_main_thread_;
  std::atomic<uint64_t> next_request_id_ = generate_random_id();
  std::atomic<bool> is_superseded_ = false;
  std::vector<Node> nodes_{kMaxNodeCount};
  Mutex mutex_;
  std::vector<NodeMessage> messages_ ABSL_GUARDED_BY(mutex_);
  TcpMesh mesh_;
  asio::steady_timer heartbeat_timer_{mesh_.get_io_context()};
  SessionRouter router_;
  NodeProber prober_{mesh_, router_};
  HangWatchdog hang_watchdog_;
};

}  // namespace mpp

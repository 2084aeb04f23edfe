#pragma once

#include <asio/steady_timer.hpp>

#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "coordinator/cluster/cluster_file.h"
#include "engine/protocol.h"
#include "network/tcp_mesh.h"

namespace mpp {

// Decides which server of each pair is the primary, and whether its mirror is synchronous.
// failover.md has the argument. All methods but write_records() are for the network thread.
class FailoverController {
 public:
  struct Callbacks {
    std::function<void()> wake_main_thread;
    std::function<uint64_t()> allocate_request_id;
    // The connected mirror has been recorded as the primary.
    std::function<void(NodeIndex)> restart_handshake;
  };

  // Precondition: `mesh` has not started, and the pair records are in shared memory.
  FailoverController(TcpMesh& mesh, Callbacks callbacks);

  // Returns the first request on a new connection, or nullopt if the connection is not to be used.
  std::optional<GetNodeState> handle_connect(NodeIndex node_index);
  void handle_disconnect(NodeIndex node_index);
  // The connected server must not be used. If the coordinator is at fault, neither must the other.
  void handle_refusal(NodeIndex node_index, bool is_coordinator_at_fault);
  // The connected server's disk has passed the check. Returns whether it is the recorded primary;
  // if not, it is recorded as such.
  bool accept_server(NodeIndex node_index);
  // Precedes the first message of any session on the connection.
  void handle_activation(NodeIndex node_index);
  // For nodes that are up. Returns whether the message was meant for this object.
  bool handle_message(NodeIndex node_index, const ControlMessage& control);
  [[nodiscard]] bool is_trying_mirror(NodeIndex node_index) const {
    return pairs_[node_index].is_trying_mirror;
  }

  // For the main thread, outside a transaction. Makes the decisions durable, also on the
  // standby; only then do they take effect.
  void write_records();

 private:
  struct Pair {
    PairRecord record;
    // Is being written. No other decision is made for the pair meanwhile.
    std::optional<PairRecord> next_record;
    // The primary is up.
    bool is_active = false;
    // The request whose reply shows that the mirror has caught up, or 0.
    uint64_t catch_up_request_id = 0;
    // While the primary is not up, the mesh alternates between the two servers. Time is counted in
    // ticks, so that a pause of the dispatcher causes no failover.
    bool is_trying_mirror = false;
    bool has_reached_mirror = false;
    int tick_count = 0;
    int tick_limit = 0;

    void set_remaining_ticks(int count) { tick_limit = tick_count + count; }
    void limit_remaining_ticks(int count) { tick_limit = std::min(tick_limit, tick_count + count); }
  };

  void schedule_tick();
  void switch_server(NodeIndex node_index);
  void propose_record(NodeIndex node_index, PairRecord record);
  void apply_record(NodeIndex node_index);
  void send_configuration(NodeIndex node_index, uint64_t request_id = 0);

  TcpMesh& mesh_;
  const Callbacks callbacks_;
  // mpp.failover_delay.
  const int delay_tick_count_;
  std::vector<Pair> pairs_;
  asio::steady_timer timer_;
  std::mutex mutex_;
  std::vector<std::pair<NodeIndex, PairRecord>> unwritten_records_;
  // For the main thread: the pairs whose records the standby may lack, and the end of those
  // records.
  std::vector<NodeIndex> unreplicated_nodes_;
  uint64_t unreplicated_position_ = 0;
};

}  // namespace mpp

#pragma once

// The state that the dispatcher shares with the sessions. It is lost when the server restarts.

#include <array>
#include <atomic>
#include <chrono>
#include <cstddef>
#include <string>
#include <string_view>

#include "common/error.h"
#include "common/types.h"
#include "transaction/snapshot.h"

namespace mpp {

// Relative to the data directory. Base backups skip names that begin with pgsql_tmp.
inline constexpr const char* kDispatcherSocketPath = "pgsql_tmp_mpp_dispatcher";

enum class NodeState : uint8_t {
  kConnecting,  // The dispatcher has not yet tried to reach the node, or is checking its disk.
  kUp,
  kDown,
  kRefused,  // Its configuration or its disk does not match; an operator must act.
};

// An element of the payload of a FrameKind::kRoute frame.
struct NodeRoute {
  NodeIndex node_index = 0;
  // The dispatcher drops the message if the node's connection has another generation.
  uint32_t generation = 0;
};

// Written by one thread of the dispatcher at a time, unless noted.
class NodeStatus {
 public:
  void set_state(NodeState state, std::string_view error = {});
  [[nodiscard]] NodeState get_state() const { return state_; }
  // Increases whenever the node leaves kUp, that is, whenever messages may have been lost.
  [[nodiscard]] uint32_t get_generation() const { return generation_; }
  [[nodiscard]] bool is_reachable(uint32_t generation) const {
    return state_ == NodeState::kUp && generation_ == generation;
  }
  // Since the node left kUp, or since the server started.
  [[nodiscard]] std::chrono::steady_clock::duration get_downtime() const;
  [[nodiscard]] std::chrono::steady_clock::time_point get_disconnection_time() const {
    return down_since_;
  }
  [[nodiscard]] std::string get_last_error() const;

  std::atomic<uint64_t> incarnation = 0;
  // The highest cluster version that the node supported at its last handshake.
  std::atomic<uint32_t> max_cluster_version = 0;
  // The highest vote number that the node has reported, even in a vote that no session has counted.
  std::atomic<uint64_t> vote_number = 0;
  // The highest vote number of the node that is in the coordinator's WAL. Written by the process
  // that holds the lock on the vote number page.
  std::atomic<uint64_t> logged_vote_number = 0;
  // See NodeConnection. Written by the resolver.
  std::atomic<std::chrono::milliseconds> flush_latency;

 private:
  std::atomic<NodeState> state_ = NodeState::kConnecting;
  std::atomic<uint32_t> generation_ = 0;
  std::atomic<std::chrono::steady_clock::time_point> down_since_ = std::chrono::steady_clock::now();
  // Odd while last_error_ is being written.
  std::atomic<uint32_t> last_error_version_ = 0;
  std::array<std::atomic<char>, 320> last_error_{};
};

struct SharedState {
  // Starts at a random value, so that ids are not reused after a restart.
  std::atomic<uint64_t> next_session_id = 0;
  // This id, or a higher one, is in WAL that survives a crash and a promotion.
  std::atomic<Gxid> durable_gxid = kInvalidGxid;
  // The next id that the replayed WAL shows, before gxid_block.h skips any. Invalid without
  // recovery.
  std::atomic<Gxid> replayed_next_gxid = kInvalidGxid;
  // No node can ask for the outcome of a transaction below this id. Invalid while unknown.
  std::atomic<Gxid> oldest_unsettled_gxid = kInvalidGxid;
  // The WAL position of the last commit that became visible before the standby had it.
  std::atomic<uint64_t> early_visible_commit_position = 0;
  // PostgreSQL's ProcNumber of the dispatcher, or -1.
  std::atomic<int> dispatcher_process_number = -1;
  // Increases before a dispatcher opens its socket.
  std::atomic<uint64_t> dispatcher_start_count = 0;
  // Increases while the dispatcher runs; see dispatcher_watchdog.h.
  std::atomic<uint64_t> dispatcher_heartbeat = 1;
  // The value of dispatcher_heartbeat at which a session last timed out.
  std::atomic<uint64_t> stalled_heartbeat = 0;
  // When a session last sent a large request, which may replace many row versions.
  std::atomic<std::chrono::steady_clock::time_point> last_bulk_request_time;
  // When a wait for a row lock last ended with a deadlock error.
  std::atomic<std::chrono::steady_clock::time_point> last_deadlock_time;
  // The number of shards in the published map, or 0. It is assigned after the map.
  std::atomic<uint32_t> shard_count = 0;
  std::array<NodeStatus, kMaxNodeCount> nodes;
};

SharedState& get_shared_state();
inline NodeStatus& get_node_status(NodeIndex node_index) {
  return get_shared_state().nodes.at(node_index);
}

// Returns the error for work that needs a node that is, or was for a while, not up.
Error make_node_error(NodeIndex node_index);

// Makes the dispatcher's main thread run its loop. For sessions.
void wake_dispatcher();

template <typename T>
void raise_atomic(std::atomic<T>& target, T value) {
  T current = target;
  while (current < value && !target.compare_exchange_weak(current, value)) {
  }
}

// Not zero. Throws Error if the system has no randomness.
uint64_t generate_random_id();

// Called from _PG_init. Reserves `get_size()` bytes of shared memory. Whenever the server creates
// its shared memory, `initialize` receives them zeroed.
void add_shared_memory(const char* name, size_t (*get_size)(), void (*initialize)(void* memory));
void initialize_shared_state();

}  // namespace mpp

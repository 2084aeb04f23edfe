#pragma once

// A session's connection to the data nodes, through the dispatcher. All functions throw Error or
// PostgresError. Waits are interruptible, and fail with an error that names the node if it goes
// down.

#include <chrono>
#include <functional>
#include <span>
#include <vector>

#include "coordinator/cluster/shared/current_shard_map.h"
#include "engine/protocol.h"
#include "network/stream.h"

namespace mpp {

[[nodiscard]] bool are_all_nodes_up();
// Waits briefly for a node that is reconnecting. Throws if it is not up.
void wait_for_node(NodeIndex node_index);

// A request in flight. Destroying it discards the reply, and does not throw.
class PendingReply {
 public:
  PendingReply(NodeIndex node_index, ControlBody request);
  PendingReply(PendingReply&& other) noexcept;
  PendingReply& operator=(PendingReply&& other) noexcept;
  ~PendingReply();

  // Returns whether await_body() would not wait, because the reply or a lost connection is known.
  [[nodiscard]] bool is_ready() const;
  // Waits for the reply; throws if it is an ErrorInfo. May be called once.
  ControlBody await_body();
  template <typename Reply>
  Reply await() {
    return std::get<Reply>(await_body());
  }

 private:
  uint64_t request_id_ = 0;
};

// Counts bytes that the session has written by other means than WriteRows requests, which are
// counted automatically. After large writes, the resolver lets the nodes clean up more often.
void count_written_bytes(size_t byte_count);

// Sends the queued requests now. Without this call, small requests stay queued until the session
// next waits for a message, so that they share one system call.
void send_queued_requests();

// The messages of other sessions, such as those of a commit, overtake a message that is not
// immediate. A delayable one may also wait some tens of milliseconds to share packets with others.
enum class Urgency : uint8_t { kImmediate, kLowPriority, kDelayable };

// Sends one notification to each of the nodes. Throws if one of them is down.
void notify_nodes(std::span<const NodeIndex> node_indexes, ControlBody notification,
                  Urgency urgency = Urgency::kImmediate);

// As notify_nodes(), but skips the nodes that are down, never throws, and has a short timeout. Use
// it only for a notification whose loss the protocol recovers from.
void try_notify_nodes(std::span<const NodeIndex> node_indexes, ControlBody notification) noexcept;

// Receives the messages of one query from its construction on. The destructor sends CancelQuery to
// the nodes that have not finished and closes the query's streams; it does not throw or wait.
class QueryRegistration {
 public:
  explicit QueryRegistration(std::span<const NodeIndex> node_indexes);
  QueryRegistration(const QueryRegistration&) = delete;
  QueryRegistration& operator=(const QueryRegistration&) = delete;
  ~QueryRegistration();

  [[nodiscard]] QueryId get_query_id() const { return query_id_; }
  // Throws the first error that a node reported, or an error for a node that went down.
  void check_for_errors() const;
  [[nodiscard]] bool has_lost_connection() const;
  [[nodiscard]] bool have_all_nodes_finished() const;
  [[nodiscard]] const std::vector<OperatorStatistics>& get_statistics() const;

 private:
  QueryId query_id_;
};

StreamManager& get_session_streams();

// Sends queued messages, then waits until a message or node event has been handled, or for
// `timeout`.
void wait_for_messages(std::chrono::milliseconds timeout = std::chrono::seconds(1));

}  // namespace mpp

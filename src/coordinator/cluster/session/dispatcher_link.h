#pragma once

#include <functional>
#include <span>
#include <string>

#include "coordinator/cluster/session/session_socket.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "network/frame.h"

struct WaitEventSet;

namespace mpp {

// A session's Unix socket to the dispatcher. It connects on first use, and again after the
// dispatcher has restarted; every node then has a new generation.
class DispatcherLink {
 public:
  // `handle_message` must not call the link.
  explicit DispatcherLink(std::function<void(Message)> handle_message);

  [[nodiscard]] uint64_t get_session_id() const { return session_id_; }
  // Increases whenever the connection is closed, and messages in either direction may be lost.
  [[nodiscard]] uint64_t get_disconnect_count() const { return disconnect_count_; }

  // Waits briefly for a node that is reconnecting. Throws if the node is not up, or the dispatcher
  // cannot be reached.
  NodeRoute get_route(NodeIndex node_index);

  // Does no I/O. Drops the message if there is no connection, since its routes are stale then.
  void queue_message(std::span<const NodeRoute> routes, FrameKind kind, std::string_view payload);
  [[nodiscard]] size_t get_queued_bytes() const { return socket_.get_queued_bytes(); }
  // Writes all queued messages; interruptible.
  void flush();
  // As flush(), but has a short timeout, and calls nothing that can raise an error.
  void try_flush() noexcept { socket_.try_flush(); }
  // Flushes, and then waits for at most `timeout` for messages, which it handles.
  void receive_messages(std::chrono::milliseconds timeout);
  // Handles the messages that have arrived, without waiting. Closes a connection that has ended.
  void receive_available_messages();

 private:
  void connect();
  void disconnect() noexcept;

  const std::function<void(Message)> handle_message_;
  const uint64_t session_id_;
  SessionSocket socket_;
  uint64_t disconnect_count_ = 0;
  // The dispatcher run that socket_ leads to.
  uint64_t dispatcher_start_count_ = 0;
  WaitEventSet* read_events_ = nullptr;
};

}  // namespace mpp

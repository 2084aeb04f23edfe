#pragma once

#include <functional>
#include <string>

#include "coordinator/cluster/session_socket.h"
#include "coordinator/cluster/shared_state.h"
#include "engine/protocol.h"

namespace mpp {

// A session's connection to a data node on the same machine; see engine/direct_protocol.h. It
// lasts for at most one generation of the node.
class DirectLink {
 public:
  // `handle_reply` must not call the link.
  DirectLink(NodeIndex node_index, std::function<void(ControlMessage)> handle_reply)
      : node_index_(node_index), handle_reply_(std::move(handle_reply)) {}

  // Connects unless the link is open in this generation, or has recently failed to connect. Returns
  // whether the link is open. Interruptible.
  bool try_open(uint32_t generation);
  [[nodiscard]] bool is_open(uint32_t generation) const {
    return is_accepted_ && generation_ == generation;
  }
  // Increases whenever the connection is closed, and messages in either direction may be lost.
  [[nodiscard]] uint64_t get_disconnect_count() const { return disconnect_count_; }

  // Does no I/O. Precondition: the link is open.
  void queue_message(std::string_view payload, bool is_request);
  // Writes the queued messages, behind the node's queued outcomes. Interruptible.
  void flush();
  // As flush(), but has a short timeout.
  void try_flush();
  // Flushes, and then waits for a short time for replies, which it handles.
  void receive_replies();
  // Handles the replies that have arrived, also from an earlier generation.
  void receive_available_replies();
  // Returns once the node has answered all requests, or the link is closed.
  void wait_until_idle();

 private:
  void close() noexcept;
  // Closes the link if the node has left its generation. Returns whether the socket is open.
  bool check_generation();
  void move_messages_to_socket();
  SessionSocket::ReadResult read_frames(bool may_block);
  void handle_frame(const FrameHeader& header, std::string payload);

  const NodeIndex node_index_;
  const std::function<void(ControlMessage)> handle_reply_;
  SessionSocket socket_;
  uint32_t generation_ = 0;
  bool is_accepted_ = false;
  uint64_t disconnect_count_ = 0;
  // The number of try_open() calls in this generation before the next attempt to connect.
  uint32_t retry_countdown_ = 0;
  std::string queued_frames_;
  uint32_t queued_request_count_ = 0;
  uint32_t unanswered_request_count_ = 0;
};

}  // namespace mpp

#pragma once

#include <string>
#include <string_view>

#include "network/frame.h"
#include "postgres/server.h"

namespace mpp {

// The wait event of a session that waits for a data node.
uint32 get_node_wait_event();
// Returns when the latch is set, one of the WL_SOCKET_* events occurs or the timeout expires.
// Handles interrupts. A wait for a socket throws if the dispatcher has stalled.
void wait_for_latch_or_socket(int socket_events, int socket, int timeout_milliseconds);

// Frames on a Unix socket of a session.
class SessionSocket {
 public:
  SessionSocket() = default;
  SessionSocket(const SessionSocket&) = delete;
  SessionSocket& operator=(const SessionSocket&) = delete;
  ~SessionSocket() { close(); }

  // Returns false, with errno set, if the connection cannot be made at once.
  bool connect(std::string_view name);
  // Discards the bytes that are queued or partly decoded.
  void close() noexcept;
  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

  // The caller appends whole frames.
  std::string& get_output() { return output_; }
  [[nodiscard]] size_t get_queued_bytes() const { return output_.size() - output_offset_; }
  // Returns whether the queue is empty. A failed connection empties it; the next read reports that.
  bool write_available() noexcept;
  // Repeats write_available() for a short time.
  void try_flush() noexcept;

  // Handles the frames that have arrived, without waiting. Returns false if the connection has
  // ended. The caller must close the socket then, and after an exception.
  bool read_frames(FrameDecoder::FrameHandler handle_frame);

 private:
  int descriptor_ = -1;
  FrameDecoder decoder_;
  std::string output_;
  size_t output_offset_ = 0;
};

}  // namespace mpp

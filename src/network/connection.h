#pragma once

#include <asio/generic/stream_protocol.hpp>
#include <asio/io_context.hpp>

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/mutex.h"
#include "network/frame.h"
#include "network/tls_session.h"

namespace mpp {

// The frames of other sessions overtake a control frame of low priority.
enum class SendPriority : bool { kNormal, kLow };

// Frames on an established socket. The socket is always read, and sending never blocks. Except for
// send() and flush(), the methods and the callbacks run on the thread of the io_context.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Socket =
      asio::basic_stream_socket<asio::generic::stream_protocol, asio::io_context::executor_type>;

  struct Callbacks {
    // An exception closes the connection.
    std::function<void(const FrameHeader&, std::string payload)> on_frame;
    // Called once; no frame follows it.
    std::function<void(const std::string& reason)> on_close;
  };

  struct Activity {
    bool has_received_bytes = false;
    // Other than a heartbeat.
    bool has_sent_frame = false;
    // A message was sent, or one is partly written or read.
    bool has_message_in_flight = false;
  };

  // `tls` is null, or has completed its handshake.
  Connection(Socket socket, std::unique_ptr<TlsSession> tls, Callbacks callbacks);

  void start();
  void close(const std::string& reason);
  // Returns the retransmissions and window probes since TCP last received an acknowledgement.
  [[nodiscard]] int count_retransmissions();
  // Returns what happened since the previous call.
  Activity take_activity();

  // Frames of other kinds overtake the queued frames of kind kStreamData. Thread-safe.
  void send(const FrameHeader& header, std::string payload,
            SendPriority priority = SendPriority::kNormal);
  // Writes as much as the socket takes, and leaves the rest to the io_context. Thread-safe.
  void flush();

 private:
  // Whole frames. A large payload is not copied: it is `tail`, and its header ends `head`.
  struct FrameGroup {
    std::string head;
    std::string tail;
    // Of each frame; only in `low_priority_queue_`.
    std::vector<uint64_t> session_ids;
  };

  std::deque<FrameGroup>& choose_queue(const FrameHeader& header, SendPriority priority)
      MPP_REQUIRES(mutex_);
  void read_next();
  void handle_received_bytes(size_t byte_count);
  void decode(size_t byte_count);
  void wait_until_writable();
  void fill_write_buffers() MPP_REQUIRES(mutex_);
  void append_write_buffer(std::string bytes) MPP_REQUIRES(mutex_);
  void write_buffers() MPP_REQUIRES(mutex_);

  Socket socket_;
  const Callbacks callbacks_;
  FrameDecoder decoder_;
  std::unique_ptr<char[]> ciphertext_buffer_;
  Activity receive_activity_;

  Mutex mutex_;
  const std::unique_ptr<TlsSession> tls_;
  std::deque<FrameGroup> control_queue_ ABSL_GUARDED_BY(mutex_);
  std::deque<FrameGroup> low_priority_queue_ ABSL_GUARDED_BY(mutex_);
  std::deque<FrameGroup> data_queue_ ABSL_GUARDED_BY(mutex_);
  // Bytes whose order on the wire is fixed.
  std::deque<std::string> write_buffers_ ABSL_GUARDED_BY(mutex_);
  size_t write_offset_ ABSL_GUARDED_BY(mutex_) = 0;
  // The payload bytes that were queued since the last call of write_buffers().
  size_t unflushed_byte_count_ ABSL_GUARDED_BY(mutex_) = 0;
  Activity send_activity_ ABSL_GUARDED_BY(mutex_);
  bool is_flush_scheduled_ ABSL_GUARDED_BY(mutex_) = false;
  // The io_context continues the writing, or closes the connection.
  bool is_write_blocked_ ABSL_GUARDED_BY(mutex_) = false;
  // Written only by the thread of the io_context, under `mutex_`.
  bool is_closed_ = false;
};

// Flushes those of `connections` that still exist, and empties the list.
void flush_connections(std::vector<std::weak_ptr<Connection>>& connections);

}  // namespace mpp

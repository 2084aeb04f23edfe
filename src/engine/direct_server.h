#pragma once

#include <absl/container/flat_hash_map.h>
#include <asio/awaitable.hpp>
#include <asio/local/stream_protocol.hpp>

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "network/connection.h"
#include "network/message.h"

namespace mpp {

// Serves direct_protocol.h. Only send() is thread-safe; the other methods and the callback run on
// the thread of the io_context.
class DirectServer final : public Transport {
 public:
  // The source of the messages; Address::session_id names the connection.
  static constexpr NodeIndex kSessionNodeIndex = kCoordinatorIndex - 1;

  DirectServer(asio::io_context& io_context, Transport& mesh,
               std::function<void(Message)> handle_message)
      : io_context_(io_context), mesh_(mesh), handle_message_(std::move(handle_message)) {}

  // Only logs a failure, since the sessions then use the dispatcher.
  void open_socket(uint64_t socket_id);
  // Also closes all connections. No request is handled afterwards.
  void close_socket();
  // Passes messages for other destinations to the mesh.
  void send(Message message) override;

 private:
  using Protocol = asio::local::stream_protocol;

  struct Session {
    std::shared_ptr<Connection> connection;
    // The replies are held until this many more are ready.
    uint32_t missing_reply_count = 0;
    std::vector<std::string> held_replies;
  };

  asio::awaitable<void> accept_sessions(std::shared_ptr<Protocol::acceptor> acceptor);
  void add_session(Protocol::socket socket);
  void handle_frame(uint64_t session_id, const FrameHeader& header, std::string payload);

  asio::io_context& io_context_;
  Transport& mesh_;
  const std::function<void(Message)> handle_message_;
  std::weak_ptr<Protocol::acceptor> acceptor_;
  uint64_t last_session_id_ = 0;
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Session> sessions_;
};

}  // namespace mpp

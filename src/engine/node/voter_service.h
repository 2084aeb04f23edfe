#pragma once

#include <atomic>
#include <thread>

#include "engine/commit_protocol.h"
#include "network/handshake.h"
#include "transaction/register/voter_file.h"

namespace mpp {

// Serves the commit register on a data node. It has its own thread and connections, so that a
// commit waits neither for queries nor for the flush of other records.
class VoterService {
 public:
  // `get_node_state` is called on that thread.
  explicit VoterService(std::function<GetNodeStateReply()> get_node_state);
  ~VoterService();

  // These are thread-safe. The first takes an authenticated socket of any io_context.
  void accept_connection(asio::ip::tcp::socket socket, HandshakeResult handshake);
  [[nodiscard]] bool has_promised() const { return has_promised_; }

 private:
  asio::awaitable<void> serve_connection(asio::ip::tcp::socket socket, HandshakeResult handshake);
  VoterReply answer_request(uint64_t connection_id, const RegisterRequest& request);

  const std::function<GetNodeStateReply()> get_node_state_;
  VoterFile file_;
  std::atomic<bool> has_promised_ = false;
  RegisterVoter voter_;
  uint64_t last_connection_id_ = 0;
  // The open connection that holds the promise, or 0, and the time of its last request.
  uint64_t holder_id_ = 0;
  std::chrono::steady_clock::time_point holder_time_;
  asio::io_context io_context_{1};
  std::thread thread_;
};

}  // namespace mpp

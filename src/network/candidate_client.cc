#include "network/candidate_client.h"

#include <asio/as_tuple.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>

#include "common/thread.h"
#include "network/handshake.h"

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{200};

}  // namespace

CandidateClient::CandidateClient(MeshOptions options, std::string request)
    : options_(std::move(options)),
      request_(std::move(request)),
      replies_(options_.data_nodes.size()) {
  options_.node_index = kCandidateIndex;
  for (size_t index = 0; index < options_.data_nodes.size(); ++index) {
    asio::co_spawn(io_context_, repeat_request(index), asio::detached);
  }
  thread_ = start_thread("mpp candidate", [this] { io_context_.run(); });
}

CandidateClient::~CandidateClient() {
  io_context_.stop();
  thread_.join();
}

std::vector<std::optional<std::string>> CandidateClient::get_replies() {
  const MutexLock lock(mutex_);
  return replies_;
}

asio::awaitable<void> CandidateClient::repeat_request(size_t index) {
  asio::steady_timer retry_timer(io_context_);
  while (true) {
    try {
      std::string reply = co_await send_request(options_.data_nodes[index]);
      const MutexLock lock(mutex_);
      replies_[index] = std::move(reply);
      co_return;
    } catch (const std::exception&) {
      retry_timer.expires_after(kRetryDelay);
    }
    co_await retry_timer.async_wait(asio::use_awaitable);
  }
}

asio::awaitable<std::string> CandidateClient::send_request(const Endpoint& endpoint) {
  const auto socket = std::make_shared<asio::ip::tcp::socket>(io_context_);
  asio::steady_timer deadline(io_context_, options_.peer_timeout);
  close_socket_at_deadline(socket, deadline);
  co_await connect_socket(*socket, endpoint);
  // The name lookup may have outlasted the deadline.
  deadline.expires_after(options_.peer_timeout);
  close_socket_at_deadline(socket, deadline);
  HandshakeResult handshake = co_await run_handshake(*socket, options_, {});
  std::optional<std::string> reply;
  const auto connection = make_connection(std::move(*socket), std::move(handshake),
                                          {.on_frame =
                                               [&](const FrameHeader&, std::string payload) {
                                                 reply = std::move(payload);
                                                 deadline.cancel();
                                               },
                                           .on_close = [&](const auto&) { deadline.cancel(); }});
  connection->send({.kind = FrameKind::kControl}, request_);
  connection->start();
  co_await deadline.async_wait(asio::as_tuple(asio::use_awaitable));
  connection->close("the request has ended");
  if (!reply) throw Error(sqlstate::kConnectionFailure, "the node did not answer");
  co_return std::move(*reply);
}

}  // namespace mpp

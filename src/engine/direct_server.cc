#include "engine/direct_server.h"

#include <asio/as_tuple.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/steady_timer.hpp>
#include <asio/use_awaitable.hpp>

#include "common/log.h"
#include "common/serialization.h"
#include "engine/direct_protocol.h"

namespace mpp {
namespace {

// Further sessions use the dispatcher, so that the node's sockets stay bounded.
constexpr size_t kMaxSessionCount = 128;
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};

}  // namespace

void DirectServer::open_socket(uint64_t socket_id) {
  close_socket();
  try {
    const auto acceptor = std::make_shared<Protocol::acceptor>(
        io_context_, Protocol::endpoint(make_direct_socket_name(socket_id)));
    acceptor_ = acceptor;
    asio::co_spawn(io_context_, accept_sessions(acceptor), asio::detached);
  } catch (const asio::system_error& error) {
    write_log(fmt::format("could not open the socket for direct connections: {}", error.what()));
  }
}

void DirectServer::close_socket() {
  asio::error_code ignored;
  if (const auto acceptor = acceptor_.lock()) acceptor->close(ignored);
  std::unique_lock lock(mutex_);
  const auto sessions = std::exchange(sessions_, {});
  lock.unlock();
  for (const auto& [session_id, session] : sessions) session.connection->close({});
}

asio::awaitable<void> DirectServer::accept_sessions(std::shared_ptr<Protocol::acceptor> acceptor) {
  while (true) {
    Protocol::socket socket(io_context_);
    const auto [error] =
        co_await acceptor->async_accept(socket, asio::as_tuple(asio::use_awaitable));
    // A connection that was accepted just before close_socket() belongs to the old activation.
    if (!acceptor->is_open()) co_return;
    if (error) {
      write_log(fmt::format("could not accept a direct connection: {}", error.message()));
      asio::steady_timer timer(io_context_, kAcceptRetryDelay);
      co_await timer.async_wait(asio::use_awaitable);
    } else if (sessions_.size() < kMaxSessionCount && is_peer_same_user(socket.native_handle())) {
      add_session(std::move(socket));
    }
  }
}

void DirectServer::add_session(Protocol::socket socket) {
  const uint64_t session_id = ++last_session_id_;
  const auto connection = std::make_shared<Connection>(
      Connection::Socket(io_context_, asio::generic::stream_protocol(AF_UNIX, 0), socket.release()),
      nullptr,
      Connection::Callbacks{
          .on_frame = std::bind_front(&DirectServer::handle_frame, this, session_id),
          .on_close = [this, session_id](const std::string&) {
            const std::lock_guard lock(mutex_);
            sessions_.erase(session_id);
          }});
  {
    const std::lock_guard lock(mutex_);
    sessions_[session_id].connection = connection;
  }
  connection->send({.kind = FrameKind::kHeartbeat}, {});
  connection->start();
}

void DirectServer::handle_frame(uint64_t session_id, const FrameHeader& header,
                                std::string payload) {
  if (header.kind != FrameKind::kReplyGroup) {
    return handle_message_(
        {.source = {kSessionNodeIndex, session_id}, .payload = std::move(payload)});
  }
  const auto reply_count = ByteReader(payload).read<uint32_t>();
  const std::lock_guard lock(mutex_);
  sessions_.at(session_id).missing_reply_count += reply_count;
}

void DirectServer::send(Message message) {
  if (message.destination.node_index != kSessionNodeIndex) return mesh_.send(std::move(message));
  // Destroyed last, so that the write does not hold the mutex.
  const SendBatch batch;
  const std::lock_guard lock(mutex_);
  const auto entry = sessions_.find(message.destination.session_id);
  if (entry == sessions_.end()) return;
  Session& session = entry->second;
  session.held_replies.push_back(std::move(message.payload));
  if (session.missing_reply_count > 0 && --session.missing_reply_count > 0) return;
  for (std::string& reply : session.held_replies) {
    session.connection->send({.kind = FrameKind::kControl}, std::move(reply));
  }
  session.held_replies.clear();
}

}  // namespace mpp

#include "coordinator/cluster/session_router.h"

#include <asio/as_tuple.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/use_awaitable.hpp>

#include <filesystem>

#include "common/log.h"
#include "common/serialization.h"
#include "engine/protocol.h"

namespace mpp {
namespace {

using asio::local::stream_protocol;

void wake_session(Connection& connection) { connection.send({.kind = FrameKind::kHeartbeat}, {}); }

}  // namespace

SessionRouter::SessionRouter(TcpMesh& mesh, size_t node_count, size_t max_session_count)
    : mesh_(mesh),
      node_count_(node_count),
      max_session_count_(max_session_count),
      acceptor_(mesh.get_io_context(), stream_protocol()) {
  namespace fs = std::filesystem;
  fs::remove(kDispatcherSocketPath);
  acceptor_.bind(kDispatcherSocketPath);
  // Sessions are not authenticated, so only the server's user may connect.
  fs::permissions(kDispatcherSocketPath, fs::perms::owner_read | fs::perms::owner_write);
  acceptor_.listen(static_cast<int>(max_session_count));
  asio::co_spawn(mesh.get_io_context(), accept_sessions(), asio::detached);
}

asio::awaitable<void> SessionRouter::accept_sessions() {
  while (true) {
    stream_protocol::socket socket(mesh_.get_io_context());
    const auto [error] =
        co_await acceptor_.async_accept(socket, asio::as_tuple(asio::use_awaitable));
    if (error) {
      write_log(fmt::format("the dispatcher could not accept a session: {}", error.message()));
      asio::steady_timer timer(mesh_.get_io_context(), std::chrono::milliseconds(100));
      co_await timer.async_wait(asio::use_awaitable);
    } else if (sessions_.size() >= max_session_count_) {
      write_log(fmt::format("the dispatcher rejected a session: its limit of open files allows {}",
                            max_session_count_));
    } else {
      add_session(std::move(socket));
    }
  }
}

void SessionRouter::add_session(stream_protocol::socket socket) {
  const auto session = sessions_.emplace(sessions_.end());
  session->has_used_node.resize(node_count_);
  session->connection = std::make_shared<Connection>(
      Connection::Socket(mesh_.get_io_context(), asio::generic::stream_protocol(AF_UNIX, 0),
                         socket.release()),
      nullptr,
      Connection::Callbacks{
          .on_frame =
              [this, session](const FrameHeader& header, std::string payload) {
                handle_frame(*session, header, std::move(payload));
              },
          .on_close = [this, session](const std::string&) { remove_session(session); }});
  session->connection->start();
}

void SessionRouter::handle_frame(Session& session, const FrameHeader& header, std::string payload) {
  if (session.id == 0) {
    session.id = header.session_id;
    sessions_by_id_[session.id] = &session;
  }
  if (header.kind == FrameKind::kRoute) {
    ByteReader(payload).read_into(session.routes);
    return;
  }
  bool is_message_dropped = false;
  for (const NodeRoute& route : session.routes) {
    if (!get_node_status(route.node_index).is_reachable(route.generation)) {
      is_message_dropped = true;
      continue;
    }
    session.has_used_node[route.node_index] = true;
    mesh_.send(
        {.source = {kCoordinatorIndex, session.id},
         .destination = {route.node_index},
         .channel = get_channel(header.kind),
         .payload = &route == &session.routes.back() ? std::exchange(payload, {}) : payload});
  }
  if (is_message_dropped) wake_session(*session.connection);
}

void SessionRouter::remove_session(std::list<Session>::iterator session) {
  for (NodeIndex index = 0; index < node_count_; ++index) {
    if (!session->has_used_node[index]) continue;
    Message message = encode_control_message({index}, {.body = CancelQuery{{session->id, 0}}});
    message.source.session_id = session->id;
    mesh_.send(std::move(message));
  }
  sessions_by_id_.erase(session->id);
  sessions_.erase(session);
}

void SessionRouter::forward_to_session(Message message) {
  const auto entry = sessions_by_id_.find(message.destination.session_id);
  if (entry == sessions_by_id_.end()) return;
  entry->second->connection->send(
      {.kind = get_frame_kind(message.channel), .node_index = message.source.node_index},
      std::move(message.payload));
}

void SessionRouter::announce_node_loss(NodeIndex node_index) {
  for (Session& session : sessions_) {
    if (!session.has_used_node[node_index]) continue;
    session.has_used_node[node_index] = false;
    wake_session(*session.connection);
  }
}

}  // namespace mpp

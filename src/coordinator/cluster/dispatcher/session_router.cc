#include "coordinator/cluster/dispatcher/session_router.h"

#include <asio/as_tuple.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/post.hpp>
#include <asio/use_awaitable.hpp>

#include <filesystem>

#include "common/log.h"
#include "common/serialization.h"
#include "common/thread.h"
#include "coordinator/cluster/shared/admission.h"
#include "coordinator/cluster/shared/outcome_queue.h"
#include "engine/protocol.h"

namespace mpp {
namespace {

using asio::local::stream_protocol;

// The delayed messages are sent together, in one packet per node, once their number reaches the
// number of running queries divided by this value. That bounds the fraction of the admitted queries
// that wait here instead of running on the nodes.
constexpr size_t kRunningQueriesPerDelayedMessage = 8;
constexpr std::chrono::milliseconds kMaxMessageDelay{60};
// The sessions' sockets are read again after this many messages of low priority, each of which may
// be copied and encrypted for every node. That bounds the wait of a commit's message.
constexpr size_t kMaxMessagesPerBatch = 16;

void wake_session(Connection& connection) { connection.send({.kind = FrameKind::kHeartbeat}, {}); }

}  // namespace

bool send_on_route(TcpMesh& mesh, NodeRoute route, Message message, SendPriority priority) {
  // The generation changes before the next connection is installed.
  return mesh.send_if(
      std::move(message),
      [&] { return get_node_status(route.node_index).is_reachable(route.generation); }, priority);
}

void send_queued_outcomes_to_node(TcpMesh& mesh, NodeIndex node_index) {
  if (auto outcomes = take_queued_outcomes(node_index)) {
    send_on_route(mesh, {node_index, get_node_status(node_index).get_generation()},
                  encode_control_message({node_index}, {.body = std::move(*outcomes)}));
  }
}

SessionRouter::SessionRouter(TcpMesh& mesh, size_t node_count, size_t max_session_count)
    : mesh_(mesh),
      node_count_(node_count),
      max_session_count_(max_session_count),
      acceptor_(io_context_, stream_protocol()) {
  namespace fs = std::filesystem;
  fs::remove(kDispatcherSocketPath);
  acceptor_.bind(kDispatcherSocketPath);
  // Sessions are not authenticated, so only the server's user may connect.
  fs::permissions(kDispatcherSocketPath, fs::perms::owner_read | fs::perms::owner_write);
  acceptor_.listen(static_cast<int>(max_session_count));
  asio::co_spawn(io_context_, accept_sessions(), asio::detached);
  thread_ = start_thread("mpp sessions", [this] {
    request_short_time_slice();
    io_context_.run();
  });
}

void SessionRouter::stop() {
  io_context_.stop();
  if (thread_.joinable()) thread_.join();
}

asio::awaitable<void> SessionRouter::accept_sessions() {
  while (true) {
    stream_protocol::socket socket(io_context_);
    const auto [error] =
        co_await acceptor_.async_accept(socket, asio::as_tuple(asio::use_awaitable));
    if (error) {
      write_log(fmt::format("the dispatcher could not accept a session: {}", error.message()));
      asio::steady_timer timer(io_context_, std::chrono::milliseconds(100));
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
  MutexLock lock(mutex_);
  const auto session = sessions_.emplace(sessions_.end());
  session->has_used_node = std::vector<std::atomic<bool>>(node_count_);
  session->connection = std::make_shared<Connection>(
      Connection::Socket(io_context_, asio::generic::stream_protocol(AF_UNIX, 0), socket.release()),
      nullptr,
      Connection::Callbacks{
          .on_frame =
              [this, session](const FrameHeader& header, std::string payload) {
                handle_frame(*session, header, std::move(payload));
              },
          .on_close = [this, session](const std::string&) { remove_session(session); }});
  lock.unlock();
  session->connection->start();
}

void SessionRouter::handle_frame(Session& session, const FrameHeader& header, std::string payload) {
  if (session.id == 0) {
    const MutexLock lock(mutex_);
    session.id = header.session_id;
    sessions_by_id_[session.id] = &session;
  }
  if (header.kind == FrameKind::kRoute) {
    ByteReader(payload).read_into(session.routes);
    return;
  }
  send_earlier_message(session);
  if (header.kind == FrameKind::kDelayableControl || header.kind == FrameKind::kLowPriorityControl)
    return queue_message(session, std::move(payload), header.kind == FrameKind::kDelayableControl);
  forward_to_nodes(session, session.routes, get_channel(header.kind), std::move(payload),
                   SendPriority::kNormal);
}

void SessionRouter::queue_message(Session& session, std::string payload, bool is_delayable) {
  (is_delayable ? delayed_messages_ : ready_messages_)
      .push_back({&session, session.routes, std::move(payload)});
  session.has_queued_message = true;
  if (!is_delayable) return schedule_ready_messages();
  if (delayed_messages_.size() * kRunningQueriesPerDelayedMessage >=
      estimate_running_query_count()) {
    return release_delayed_messages();
  }
  if (delayed_messages_.size() > 1) return;
  delay_timer_.expires_after(kMaxMessageDelay);
  delay_timer_.async_wait([this](const asio::error_code& error) {
    if (!error) release_delayed_messages();
  });
}

void SessionRouter::release_delayed_messages() {
  std::ranges::move(delayed_messages_, std::back_inserter(ready_messages_));
  delayed_messages_.clear();
  schedule_ready_messages();
}

// The posted handler runs after the reads that are ready now.
void SessionRouter::schedule_ready_messages() {
  if (ready_messages_.empty() || std::exchange(is_sending_scheduled_, true)) return;
  asio::post(io_context_, [this] { send_ready_messages(); });
}

void SessionRouter::send_ready_messages() {
  is_sending_scheduled_ = false;
  const SendBatch batch;
  for (size_t count = 0; count < kMaxMessagesPerBatch && !ready_messages_.empty(); ++count) {
    QueuedMessage message = std::move(ready_messages_.front());
    ready_messages_.pop_front();
    Connection& connection = *message.session->connection;
    try {
      send_queued_message(std::move(message));
    } catch (...) {
      connection.close(describe_current_exception().message);
    }
  }
  schedule_ready_messages();
}

void SessionRouter::send_queued_message(QueuedMessage message) {
  message.session->has_queued_message = false;
  forward_to_nodes(*message.session, message.routes, Channel::kControl, std::move(message.payload),
                   SendPriority::kLow);
}

void SessionRouter::send_earlier_message(const Session& session) {
  if (!session.has_queued_message) return;
  for (std::deque<QueuedMessage>* messages : {&ready_messages_, &delayed_messages_}) {
    const auto message = std::ranges::find(*messages, &session, &QueuedMessage::session);
    if (message == messages->end()) continue;
    QueuedMessage earlier_message = std::move(*message);
    messages->erase(message);
    return send_queued_message(std::move(earlier_message));
  }
}

void SessionRouter::forward_to_nodes(Session& session, std::span<const NodeRoute> routes,
                                     Channel channel, std::string payload, SendPriority priority) {
  bool is_message_dropped = false;
  for (const NodeRoute& route : routes) {
    // This flag is set before the message is sent. If the node is lost meanwhile, either the send
    // fails or the session is notified.
    session.has_used_node.at(route.node_index) = true;
    send_queued_outcomes_to_node(mesh_, route.node_index);
    is_message_dropped |=
        !send_on_route(mesh_, route,
                       {.source = {kCoordinatorIndex, session.id},
                        .destination = {route.node_index},
                        .channel = channel,
                        .payload = &route == &routes.back() ? std::exchange(payload, {}) : payload},
                       priority);
  }
  if (is_message_dropped) wake_session(*session.connection);
}

void SessionRouter::remove_session(std::list<Session>::iterator session) {
  send_earlier_message(*session);
  for (NodeIndex index = 0; index < node_count_; ++index) {
    if (!session->has_used_node[index]) continue;
    Message message = encode_control_message({index}, {.body = CancelQuery{{session->id, 0}}});
    message.source.session_id = session->id;
    send_on_route(mesh_, {index, get_node_status(index).get_generation()}, std::move(message));
  }
  const MutexLock lock(mutex_);
  sessions_by_id_.erase(session->id);
  sessions_.erase(session);
}

void SessionRouter::forward_to_session(Message message) {
  const MutexLock lock(mutex_);
  const auto entry = sessions_by_id_.find(message.destination.session_id);
  if (entry == sessions_by_id_.end()) return;
  entry->second->connection->send(
      {.kind = get_frame_kind(message.channel), .node_index = message.source.node_index},
      std::move(message.payload));
}

void SessionRouter::wake_sessions_of_node(NodeIndex node_index) {
  const MutexLock lock(mutex_);
  for (Session& session : sessions_) {
    if (session.has_used_node[node_index]) wake_session(*session.connection);
  }
}

void SessionRouter::announce_node_loss(NodeIndex node_index) {
  const MutexLock lock(mutex_);
  for (Session& session : sessions_) {
    if (session.has_used_node[node_index].exchange(false)) wake_session(*session.connection);
  }
}

}  // namespace mpp

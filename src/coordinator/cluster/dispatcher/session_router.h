#pragma once

#include <absl/container/flat_hash_map.h>
#include <asio/local/stream_protocol.hpp>
#include <asio/steady_timer.hpp>

#include <deque>
#include <list>
#include <memory>
#include <span>
#include <thread>
#include <vector>

#include "common/mutex.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "network/tcp_mesh.h"

namespace mpp {

// Sends the message, unless the node is not up or its connection has another generation. So nothing
// reaches a node whose disk was not checked on that connection. Thread-safe.
bool send_on_route(TcpMesh& mesh, NodeRoute route, Message message,
                   SendPriority priority = SendPriority::kNormal);
// See outcome_queue.h. Thread-safe.
void send_queued_outcomes_to_node(TcpMesh& mesh, NodeIndex node_index);

// Forwards messages between the sessions' Unix sockets and the mesh. Its own thread reads the
// sessions and writes to the nodes, and the mesh's thread does the opposite, so no message passes
// between threads. Calls no PostgreSQL function. Thread-safe.
class SessionRouter {
 public:
  // Opens kDispatcherSocketPath. Throws if it cannot.
  SessionRouter(TcpMesh& mesh, size_t node_count, size_t max_session_count);
  ~SessionRouter() { stop(); }

  // Joins the thread.
  void stop();
  // Drops the message if its session has ended.
  void forward_to_session(Message message);
  // Wakes the sessions that have used the node, so that they see its new generation.
  void announce_node_loss(NodeIndex node_index);
  // Wakes the same sessions, so that they see that the node is avoided.
  void wake_sessions_of_node(NodeIndex node_index);

 private:
  struct Session {
    // 0 until the first frame.
    uint64_t id = 0;
    std::shared_ptr<Connection> connection;
    std::vector<NodeRoute> routes;
    // By node: whether a message was forwarded on its current connection.
    std::vector<std::atomic<bool>> has_used_node;
    // Whether a QueuedMessage refers to the session. There is at most one.
    bool has_queued_message = false;
  };

  // A message of low priority, which starts a read-only query.
  struct QueuedMessage {
    Session* session = nullptr;
    std::vector<NodeRoute> routes;
    std::string payload;
  };

  asio::awaitable<void> accept_sessions();
  void add_session(asio::local::stream_protocol::socket socket);
  void handle_frame(Session& session, const FrameHeader& header, std::string payload);
  void forward_to_nodes(Session& session, std::span<const NodeRoute> routes, Channel channel,
                        std::string payload, SendPriority priority);
  void queue_message(Session& session, std::string payload, bool is_delayable);
  void release_delayed_messages();
  void schedule_ready_messages();
  void send_ready_messages();
  void send_queued_message(QueuedMessage message);
  // Keeps the messages of one session in order.
  void send_earlier_message(const Session& session);
  void remove_session(std::list<Session>::iterator session);

  TcpMesh& mesh_;
  const size_t node_count_;
  const size_t max_session_count_;
  asio::io_context io_context_{1};
  asio::local::stream_protocol::acceptor acceptor_;
  std::deque<QueuedMessage> delayed_messages_;
  std::deque<QueuedMessage> ready_messages_;
  bool is_sending_scheduled_ = false;
  asio::steady_timer delay_timer_{io_context_};
  // Only the router's thread changes the two containers, with this mutex.
  Mutex mutex_;
  std::list<Session> sessions_;
  absl::flat_hash_map<uint64_t, Session*> sessions_by_id_ ABSL_GUARDED_BY(mutex_);
  std::thread thread_;
};

}  // namespace mpp

#pragma once

#include <absl/container/flat_hash_map.h>
#include <asio/local/stream_protocol.hpp>

#include <list>
#include <memory>
#include <vector>

#include "coordinator/cluster/shared_state.h"
#include "network/tcp_mesh.h"

namespace mpp {

// Forwards messages between the sessions' Unix sockets and the mesh. After construction it is used
// only by the network thread, and so calls no host function.
class SessionRouter {
 public:
  // Opens kDispatcherSocketPath. Throws if it cannot.
  SessionRouter(TcpMesh& mesh, size_t node_count, size_t max_session_count);

  // Drops the message if its session has ended.
  void forward_to_session(Message message);
  // Wakes the sessions that have used the node, so that they see its new generation.
  void announce_node_loss(NodeIndex node_index);

 private:
  struct Session {
    // 0 until the first frame.
    uint64_t id = 0;
    std::shared_ptr<Connection> connection;
    std::vector<NodeRoute> routes;
    // By node: whether a message was forwarded on its current connection.
    std::vector<bool> has_used_node;
  };

  asio::awaitable<void> accept_sessions();
  void add_session(asio::local::stream_protocol::socket socket);
  void handle_frame(Session& session, const FrameHeader& header, std::string payload);
  void remove_session(std::list<Session>::iterator session);

  TcpMesh& mesh_;
  const size_t node_count_;
  const size_t max_session_count_;
  asio::local::stream_protocol::acceptor acceptor_;
  std::list<Session> sessions_;
  absl::flat_hash_map<uint64_t, Session*> sessions_by_id_;
};

}  // namespace mpp

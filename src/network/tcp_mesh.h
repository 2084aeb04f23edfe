#pragma once

#include <asio/awaitable.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>

#include <deque>
#include <list>
#include <thread>

#include "common/mutex.h"
#include "network/connection.h"
#include "network/handshake.h"
#include "network/mesh.h"
#include "network/silence_timer.h"

namespace mpp {

// The implementation of Mesh, with the methods that only the dispatcher needs. Each node connects
// to the nodes of lower index.
class TcpMesh : public Mesh {
 public:
  TcpMesh(MeshOptions options, MeshCallbacks callbacks);
  ~TcpMesh() override { stop(); }

  void start() override;
  // On the coordinator, message.source.session_id is kept.
  void send(Message message) override;
  [[nodiscard]] bool is_local(const Address& address) const override;
  [[nodiscard]] bool is_connected(NodeIndex node_index) const override;

  // Sends the message if the node is connected and `condition` holds, and returns whether it did.
  // The connection is not replaced between the two. Thread-safe.
  bool send_if(Message message, absl::FunctionRef<bool()> condition,
               SendPriority priority = SendPriority::kNormal);
  // Joins the network thread; no callback runs afterwards.
  void stop();
  // Closes the connection, which is then established again. For the network thread.
  void disconnect(NodeIndex node_index, const std::string& reason);
  // Makes the next reconnection to the node wait for `delay`. For the network thread.
  void delay_reconnection(NodeIndex node_index, std::chrono::milliseconds delay);
  // Replaces the list of nodes to which this one connects. For the network thread.
  void set_endpoints(const std::vector<Endpoint>& endpoints);
  // Whether the node's last connection was closed for its silence. For the network thread.
  [[nodiscard]] bool has_timed_out(NodeIndex node_index) const;
  // Returns for how long an expected answer has been missing, rounded down to a sixteenth of
  // peer_timeout. For the network thread.
  [[nodiscard]] std::chrono::milliseconds get_silence(NodeIndex node_index) const;
  // Returns the data nodes that are not connected, or seem not to receive this node's messages. For
  // the network thread.
  [[nodiscard]] std::vector<NodeIndex> list_unreachable_peers() const;
  // Pings these data nodes, and closes the connection to each that stays silent. For the network
  // thread.
  void verify_connections(const std::vector<NodeIndex>& node_indexes);
  asio::io_context& get_io_context() { return io_context_; }

 private:
  using Socket = asio::ip::tcp::socket;

  struct Peer {
    Peer(asio::io_context& io_context, NodeIndex index)
        : node_index(index), reconnect_timer(io_context) {}

    const NodeIndex node_index;
    mutable Mutex mutex;
    // Only the network thread writes this, with `mutex`, so it may read it without.
    std::shared_ptr<Connection> connection;
    // The messages that wait for a connection.
    std::vector<Message> held_messages ABSL_GUARDED_BY(mutex);

    // The rest belongs to the network thread. Timeouts count ticks instead of reading a clock, so
    // that a process does not report its peers as down after it was paused itself.
    asio::steady_timer reconnect_timer;
    std::chrono::milliseconds requested_reconnect_delay{};
    std::string last_error = "the node has not connected";
    // Not set unless this node connects to the peer.
    std::optional<Endpoint> endpoint;
    // Whether keep_connected() is running for the peer.
    bool is_dialing = false;
    SilenceTimer silence;
    int holding_tick_count = 0;
    // The ticks since the last message was sent, until the peer is known to have been reachable
    // later.
    std::optional<int> unconfirmed_tick_count;
  };

  void open_port();
  Peer& get_peer(NodeIndex node_index);
  [[nodiscard]] bool is_coordinator_link(const Peer& peer) const;
  void send_frame(Connection& connection, Message message,
                  SendPriority priority = SendPriority::kNormal) const;
  void receive_frame(const Peer& peer, const FrameHeader& header, std::string payload) const;

  asio::awaitable<void> accept_connections();
  asio::awaitable<void> keep_connected(Peer& peer);
  // Connects `socket` first if `peer` is set.
  asio::awaitable<void> establish_connection(std::shared_ptr<Socket> socket, Peer* peer);
  asio::awaitable<void> serve_candidate(Socket socket, HandshakeResult handshake);
  void install_connection(Socket socket, HandshakeResult handshake);
  void handle_close(Peer& peer, const std::string& reason);

  asio::awaitable<void> run_ticks();
  void check_connection(Peer& peer);
  void expire_held_messages(Peer& peer);

  const MeshOptions options_;
  const MeshCallbacks callbacks_;
  asio::io_context io_context_{1};
  asio::ip::tcp::acceptor acceptor_{io_context_};
  // All possible data nodes by index, then the coordinator.
  std::deque<Peer> peers_;
  // Accepted and not yet authenticated, oldest first.
  std::list<std::weak_ptr<Socket>> accepted_sockets_;
  std::string last_rejection_;
  // On a data node: the peer of the current or last connection to a coordinator.
  CoordinatorIdentity connected_coordinator_;
  std::thread thread_;
};

}  // namespace mpp

#include "network/tcp_mesh.h"

#include <netinet/tcp.h>

#include <asio/as_tuple.hpp>
#include <asio/co_spawn.hpp>
#include <asio/detached.hpp>
#include <asio/use_awaitable.hpp>

#include "common/error.h"
#include "common/log.h"
#include "common/thread.h"

namespace mpp {
namespace {

using asio::use_awaitable;
using asio::ip::tcp;
using std::chrono::milliseconds;

constexpr auto kWithErrorCode = asio::as_tuple(use_awaitable);
constexpr int kTicksPerTimeout = SilenceTimer::kTicksPerTimeout;
constexpr int kPingTickCount = 2;
// Bytes that arrive this many ticks after a message was sent were not already in flight then.
constexpr int kMinConfirmingTickCount = 4;
constexpr milliseconds kMinReconnectDelay{10};
constexpr milliseconds kMaxCoordinatorReconnectDelay{100};
constexpr milliseconds kMaxDataNodeReconnectDelay{500};
// Unauthenticated connections beyond one per node; the oldest is closed to make room.
constexpr size_t kSpareAcceptedSocketCount = 32;

void configure_socket(tcp::socket& socket) {
  socket.set_option(tcp::no_delay(true));
  // Unsent data stays in our queue, where control frames can overtake it. This is only an
  // optimization, so a kernel that lacks the option is accepted.
  constexpr int kUnsentBytes = 128 << 10;
  constexpr int kNotSentLowWatermarkOption = 25;  // TCP_NOTSENT_LOWAT; not in old C libraries.
  setsockopt(socket.native_handle(), IPPROTO_TCP, kNotSentLowWatermarkOption, &kUnsentBytes,
             sizeof kUnsentBytes);
  // TCP doubles its retransmission timeout, so a link stays unused for up to as long as it was
  // broken. Linux 6.15 can limit that. The limit alone would also make the kernel give up after
  // 15 s instead of 15 minutes.
  constexpr int kMaxRetransmissionTimeoutOption = 44;  // TCP_RTO_MAX_MS
  constexpr int kMaxRetransmissionTimeoutMs = 1000;
  constexpr int kKernelTimeoutMs = 15 * 60 * 1000;
  setsockopt(socket.native_handle(), IPPROTO_TCP, kMaxRetransmissionTimeoutOption,
             &kMaxRetransmissionTimeoutMs, sizeof kMaxRetransmissionTimeoutMs);
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kKernelTimeoutMs,
             sizeof kKernelTimeoutMs);
}

}  // namespace

std::unique_ptr<Mesh> Mesh::create(MeshOptions options, MeshCallbacks callbacks) {
  return std::make_unique<TcpMesh>(std::move(options), std::move(callbacks));
}

TcpMesh::TcpMesh(MeshOptions options, MeshCallbacks callbacks)
    : options_(std::move(options)), callbacks_(std::move(callbacks)) {
  for (size_t index = 0; index < kMaxNodeCount; ++index) {
    peers_.emplace_back(io_context_, static_cast<NodeIndex>(index));
  }
  peers_.emplace_back(io_context_, kCoordinatorIndex);
  if (options_.node_index != kCoordinatorIndex) open_port();
}

void TcpMesh::open_port() {
  const uint16_t port = options_.data_nodes.at(options_.node_index).port;
  try {
    const std::string host = options_.listen_host == "*" ? "0.0.0.0" : options_.listen_host;
    const tcp::endpoint endpoint = *tcp::resolver(io_context_)
                                        .resolve(host, std::to_string(port), tcp::resolver::passive)
                                        .begin();
    acceptor_.open(endpoint.protocol());
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    acceptor_.bind(endpoint);
    acceptor_.listen(kMaxNodeCount);
  } catch (const asio::system_error& error) {
    throw_error(sqlstate::kConnectionFailure, "could not listen on host \"{}\", port {}: {}",
                options_.listen_host, port, error.code().message());
  }
}

void TcpMesh::start() {
  if (acceptor_.is_open()) asio::co_spawn(io_context_, accept_connections(), asio::detached);
  set_endpoints(options_.data_nodes);
  asio::co_spawn(io_context_, run_ticks(), asio::detached);
  thread_ = start_thread("mpp network", [this] {
    request_short_time_slice();
    io_context_.run();
  });
}

void TcpMesh::stop() {
  io_context_.stop();
  if (thread_.joinable()) thread_.join();
}

void TcpMesh::set_endpoints(const std::vector<Endpoint>& endpoints) {
  for (Peer& peer : peers_) {
    if (peer.node_index >= options_.node_index) break;
    if (peer.node_index >= endpoints.size()) {
      peer.endpoint.reset();
      disconnect(peer.node_index, "the node was removed from the cluster");
      continue;
    }
    peer.endpoint = endpoints[peer.node_index];
    if (!std::exchange(peer.is_dialing, true))
      asio::co_spawn(io_context_, keep_connected(peer), asio::detached);
  }
}

bool TcpMesh::has_timed_out(NodeIndex node_index) const {
  return peers_.at(node_index).silence.get_tick_count() >= kTicksPerTimeout;
}

milliseconds TcpMesh::get_silence(NodeIndex node_index) const {
  const Peer& peer = node_index == kCoordinatorIndex ? peers_.back() : peers_.at(node_index);
  return options_.peer_timeout * peer.silence.get_tick_count() / kTicksPerTimeout;
}

std::vector<NodeIndex> TcpMesh::list_unreachable_peers() const {
  constexpr int kMinSilentTickCount = 6;
  std::vector<NodeIndex> node_indexes;
  for (const Peer& peer : peers_) {
    if (is_coordinator_link(peer) || peer.node_index == options_.node_index) continue;
    // Of two nodes without a connection, the one that dials reports the other. It may not know of
    // a timeout at the other end.
    const bool is_unreachable =
        peer.connection
            ? peer.silence.get_tick_count() >= kMinSilentTickCount ||
                  (peer.unconfirmed_tick_count &&
                   peer.connection->count_retransmissions() >= SilenceTimer::kMinLossCount)
            : peer.node_index < options_.node_index || has_timed_out(peer.node_index);
    if (is_unreachable) node_indexes.push_back(peer.node_index);
  }
  return node_indexes;
}

void TcpMesh::verify_connections(const std::vector<NodeIndex>& node_indexes) {
  for (const NodeIndex node_index : node_indexes) {
    Peer& peer = get_peer(node_index);
    if (!peer.connection) continue;
    peer.connection->send({.kind = FrameKind::kPing}, {});
    peer.unconfirmed_tick_count = peer.unconfirmed_tick_count.value_or(0);
  }
}

TcpMesh::Peer& TcpMesh::get_peer(NodeIndex node_index) {
  return node_index == kCoordinatorIndex ? peers_.back() : peers_.at(node_index);
}

bool TcpMesh::is_coordinator_link(const Peer& peer) const {
  return options_.node_index == kCoordinatorIndex || peer.node_index == kCoordinatorIndex;
}

bool TcpMesh::is_local(const Address& address) const {
  return address == Address{options_.node_index, 0};
}

bool TcpMesh::is_connected(NodeIndex node_index) const {
  if (node_index == options_.node_index) return true;
  const Peer& peer = node_index == kCoordinatorIndex ? peers_.back() : peers_.at(node_index);
  const MutexLock lock(peer.mutex);
  return peer.connection != nullptr;
}

void TcpMesh::send(Message message) {
  message.source.node_index = options_.node_index;
  if (message.destination.node_index == options_.node_index) {
    asio::post(io_context_, [this, message = std::move(message)]() mutable {
      callbacks_.on_message(std::move(message));
    });
    return;
  }
  Peer& peer = get_peer(message.destination.node_index);
  const MutexLock lock(peer.mutex);
  if (peer.connection) {
    send_frame(*peer.connection, std::move(message));
  } else if (!is_coordinator_link(peer)) {
    if (peer.held_messages.empty()) {
      asio::post(io_context_, [&peer] {
        if (!peer.connection) peer.reconnect_timer.cancel();
      });
    }
    peer.held_messages.push_back(std::move(message));
  }
}

bool TcpMesh::send_if(Message message, absl::FunctionRef<bool()> condition, SendPriority priority) {
  Peer& peer = get_peer(message.destination.node_index);
  const MutexLock lock(peer.mutex);
  if (!peer.connection || !condition()) return false;
  send_frame(*peer.connection, std::move(message), priority);
  return true;
}

void TcpMesh::send_frame(Connection& connection, Message message, SendPriority priority) const {
  const Address& coordinator_end =
      options_.node_index == kCoordinatorIndex ? message.source : message.destination;
  connection.send(
      {.kind = get_frame_kind(message.channel), .session_id = coordinator_end.session_id},
      std::move(message.payload), priority);
}

void TcpMesh::receive_frame(const Peer& peer, const FrameHeader& header,
                            std::string payload) const {
  if (!has_channel(header.kind)) {
    throw_error(sqlstate::kProtocolViolation, "received an unexpected frame of kind {}",
                static_cast<int>(header.kind));
  }
  const auto make_address = [&](NodeIndex node_index) {
    return Address{node_index, node_index == kCoordinatorIndex ? header.session_id : 0};
  };
  callbacks_.on_message({.source = make_address(peer.node_index),
                         .destination = make_address(options_.node_index),
                         .channel = get_channel(header.kind),
                         .payload = std::move(payload)});
}

asio::awaitable<void> TcpMesh::accept_connections() {
  asio::steady_timer retry_timer(io_context_);
  while (true) {
    auto socket = std::make_shared<Socket>(io_context_);
    if (const auto [error] = co_await acceptor_.async_accept(*socket, kWithErrorCode); error) {
      write_log(fmt::format("could not accept a connection: {}", error.message()));
      retry_timer.expires_after(kMaxDataNodeReconnectDelay);
      co_await retry_timer.async_wait(kWithErrorCode);
      continue;
    }
    std::erase_if(accepted_sockets_, [](const auto& reference) { return reference.expired(); });
    if (accepted_sockets_.size() > options_.data_nodes.size() + kSpareAcceptedSocketCount) {
      close_socket(accepted_sockets_.front());
      accepted_sockets_.pop_front();
    }
    accepted_sockets_.push_back(socket);
    asio::error_code ignored;
    asio::co_spawn(
        io_context_, establish_connection(socket, nullptr),
        [this, address = socket->remote_endpoint(ignored).address()](std::exception_ptr failure) {
          try {
            if (failure) std::rethrow_exception(failure);
          } catch (const std::exception& error) {
            // A misconfigured peer retries several times a second.
            const std::string rejection =
                fmt::format("rejected a connection from {}: {}", address.to_string(), error.what());
            if (std::exchange(last_rejection_, rejection) != rejection) write_log(rejection);
          }
        });
  }
}

asio::awaitable<void> TcpMesh::keep_connected(Peer& peer) {
  const milliseconds max_delay =
      is_coordinator_link(peer) ? kMaxCoordinatorReconnectDelay : kMaxDataNodeReconnectDelay;
  milliseconds delay = kMinReconnectDelay;
  while (peer.endpoint) {
    try {
      co_await establish_connection(std::make_shared<Socket>(io_context_), &peer);
      delay = kMinReconnectDelay;
    } catch (const std::exception& error) {
      peer.last_error = error.what();
      if (callbacks_.on_connect_failure) {
        callbacks_.on_connect_failure(peer.node_index, describe_current_exception());
      }
      delay = std::min(2 * delay, max_delay);
    }
    while (peer.connection) {
      peer.reconnect_timer.expires_at(asio::steady_timer::time_point::max());
      co_await peer.reconnect_timer.async_wait(kWithErrorCode);
    }
    peer.reconnect_timer.expires_after(
        std::max(delay, std::exchange(peer.requested_reconnect_delay, {})));
    co_await peer.reconnect_timer.async_wait(kWithErrorCode);
  }
  peer.is_dialing = false;
}

asio::awaitable<void> TcpMesh::establish_connection(std::shared_ptr<Socket> socket, Peer* peer) {
  asio::steady_timer deadline(io_context_, options_.peer_timeout);
  close_socket_at_deadline(socket, deadline);
  HandshakeResult handshake;
  try {
    std::optional<NodeIndex> expected_peer_index;
    if (peer != nullptr) {
      expected_peer_index = peer->node_index;
      // set_endpoints() may run while this coroutine is suspended.
      const Endpoint endpoint = peer->endpoint.value_or(Endpoint{});
      co_await connect_socket(*socket, endpoint);
    }
    configure_socket(*socket);
    HandshakeOptions handshake_options{expected_peer_index};
    if (peers_.back().connection) handshake_options.connected_coordinator = connected_coordinator_;
    handshake = co_await run_handshake(*socket, options_, handshake_options);
    if (!socket->is_open()) throw asio::system_error(asio::error::operation_aborted);
  } catch (const asio::system_error& error) {
    if (std::chrono::steady_clock::now() >= deadline.expiry()) {
      throw_error(sqlstate::kConnectionFailure,
                  "the node did not answer within mpp.peer_timeout ({} ms)",
                  options_.peer_timeout.count());
    }
    throw Error(sqlstate::kConnectionFailure,
                error.code() == asio::error::eof ? "the peer closed the connection in the handshake"
                                                 : error.code().message());
  }
  if (handshake.peer_index == kCandidateIndex) {
    co_await serve_candidate(std::move(*socket), std::move(handshake));
  } else {
    install_connection(std::move(*socket), std::move(handshake));
  }
}

asio::awaitable<void> TcpMesh::serve_candidate(Socket socket, HandshakeResult handshake) {
  asio::steady_timer deadline(io_context_, options_.peer_timeout);
  std::shared_ptr<Connection> connection;
  connection = make_connection(std::move(socket), std::move(handshake),
                               {.on_frame =
                                    [&](const FrameHeader&, const std::string& request) {
                                      connection->send({.kind = FrameKind::kControl},
                                                       callbacks_.answer_candidate(request));
                                    },
                                .on_close = [&](const std::string&) { deadline.cancel(); }});
  connection->start();
  co_await deadline.async_wait(kWithErrorCode);
  connection->close("the request has ended");
}

void TcpMesh::install_connection(Socket socket, HandshakeResult handshake) {
  Peer& peer = get_peer(handshake.peer_index);
  disconnect(peer.node_index, "the peer opened a new connection");
  if (peer.node_index == kCoordinatorIndex) connected_coordinator_ = handshake.coordinator;
  const auto connection = make_connection(
      std::move(socket), std::move(handshake),
      Connection::Callbacks{
          .on_frame = [this, &peer](
                          const FrameHeader& header,
                          std::string payload) { receive_frame(peer, header, std::move(payload)); },
          .on_close = [this, &peer](const std::string& reason) { handle_close(peer, reason); }});
  {
    const MutexLock lock(peer.mutex);
    peer.connection = connection;
    for (Message& message : std::exchange(peer.held_messages, {})) {
      send_frame(*connection, std::move(message));
    }
  }
  peer.silence = {};
  peer.unconfirmed_tick_count.reset();
  peer.holding_tick_count = 0;
  if (callbacks_.on_connect) callbacks_.on_connect(peer.node_index);
  connection->start();
}

void TcpMesh::disconnect(NodeIndex node_index, const std::string& reason) {
  if (const auto connection = get_peer(node_index).connection) connection->close(reason);
}

void TcpMesh::delay_reconnection(NodeIndex node_index, milliseconds delay) {
  get_peer(node_index).requested_reconnect_delay = delay;
}

void TcpMesh::handle_close(Peer& peer, const std::string& reason) {
  {
    const MutexLock lock(peer.mutex);
    peer.connection = nullptr;
  }
  peer.last_error = reason;
  peer.reconnect_timer.cancel();
  if (callbacks_.on_disconnect) callbacks_.on_disconnect(peer.node_index, reason);
}

asio::awaitable<void> TcpMesh::run_ticks() {
  asio::steady_timer timer(io_context_);
  while (true) {
    timer.expires_after(options_.peer_timeout / kTicksPerTimeout);
    co_await timer.async_wait(kWithErrorCode);
    for (Peer& peer : peers_) peer.connection ? check_connection(peer) : expire_held_messages(peer);
  }
}

// The coordinator's connections always have heartbeats. Those between N data nodes number
// N * (N - 1) / 2, so they are checked only after a message, and only if the peer sends nothing
// anyway.
void TcpMesh::check_connection(Peer& peer) {
  const Connection::Activity activity = peer.connection->take_activity();
  const bool is_answer_expected = is_coordinator_link(peer) || peer.unconfirmed_tick_count;
  if (is_answer_expected && !activity.has_received_bytes) {
    peer.silence.add_tick(peer.connection->count_retransmissions());
  } else {
    peer.silence = {};
  }
  if (activity.has_message_in_flight) {
    peer.unconfirmed_tick_count = 0;
  } else if (peer.unconfirmed_tick_count &&
             ++*peer.unconfirmed_tick_count >= kMinConfirmingTickCount &&
             activity.has_received_bytes) {
    peer.unconfirmed_tick_count.reset();
  }
  if (peer.silence.is_expired()) {
    disconnect(peer.node_index, fmt::format("nothing was received for mpp.peer_timeout ({} ms)",
                                            options_.peer_timeout.count()));
  } else if (is_coordinator_link(peer)) {
    if (!activity.has_sent_frame) peer.connection->send({.kind = FrameKind::kHeartbeat}, {});
  } else if (peer.silence.get_tick_count() == kPingTickCount) {
    peer.connection->send({.kind = FrameKind::kPing}, {});
  }
}

void TcpMesh::expire_held_messages(Peer& peer) {
  {
    const MutexLock lock(peer.mutex);
    if (peer.held_messages.empty() || ++peer.holding_tick_count < kTicksPerTimeout) return;
    peer.holding_tick_count = 0;
    peer.held_messages.clear();
  }
  if (callbacks_.on_disconnect) callbacks_.on_disconnect(peer.node_index, peer.last_error);
}

}  // namespace mpp

#pragma once

// Opens a TCP connection and authenticates both ends; README.md specifies the messages.

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>

#include <memory>
#include <optional>

#include "network/connection.h"
#include "network/mesh.h"
#include "network/tls_session.h"

namespace mpp {

// The node index of a CandidateClient, which may connect to any data node.
inline constexpr NodeIndex kCandidateIndex = kCoordinatorIndex - 1;

struct HandshakeOptions {
  // Set on the side that connected, unless that is a candidate.
  std::optional<NodeIndex> expected_peer_index;
  // Set on a data node that has a connection to a coordinator.
  std::optional<CoordinatorIdentity> connected_coordinator;
};

struct HandshakeResult {
  NodeIndex peer_index = 0;
  // Only if the peer is a coordinator.
  CoordinatorIdentity coordinator;
  // Null if the connection is not encrypted.
  std::unique_ptr<TlsSession> tls;
};

asio::awaitable<void> connect_socket(asio::ip::tcp::socket& socket, const Endpoint& endpoint);
void close_socket(const std::weak_ptr<asio::ip::tcp::socket>& reference);
// Makes the pending operations of the socket fail if `deadline` expires.
void close_socket_at_deadline(std::weak_ptr<asio::ip::tcp::socket> reference,
                              asio::steady_timer& deadline);

// Throws an exception that names the cause. Reads only messages of a fixed size until the peer is
// authenticated. The caller sets the timeout.
asio::awaitable<HandshakeResult> run_handshake(asio::ip::tcp::socket& socket,
                                               const MeshOptions& options,
                                               HandshakeOptions handshake_options);

// Returns a connection that has not been started.
std::shared_ptr<Connection> make_connection(asio::ip::tcp::socket socket, HandshakeResult handshake,
                                            Connection::Callbacks callbacks);

}  // namespace mpp

#pragma once

// Mutual authentication of a new TCP connection; README.md specifies the messages.

#include <asio/awaitable.hpp>
#include <asio/ip/tcp.hpp>

#include <memory>
#include <optional>

#include "network/mesh.h"
#include "network/tls_session.h"

namespace mpp {

// Must change whenever the encoding of a frame, a control message or a plan changes in a release.
inline constexpr uint32_t kProtocolVersion = 1;

struct HandshakeResult {
  NodeIndex peer_index = 0;
  // Null if the connection is not encrypted.
  std::unique_ptr<TlsSession> tls;
};

// Stands for the terms of a data node that the coordinator has not accepted.
inline constexpr uint64_t kUnknownTermsHash = UINT64_MAX;

// Two data nodes must have the same `terms_hash`.
// `expected_peer_index` is set on the side that connected. Throws an exception that names the
// cause. Reads only messages of a fixed size until the peer is authenticated. The caller sets the
// timeout.
asio::awaitable<HandshakeResult> run_handshake(asio::ip::tcp::socket& socket,
                                               const MeshOptions& options, uint64_t terms_hash,
                                               std::optional<NodeIndex> expected_peer_index);

}  // namespace mpp

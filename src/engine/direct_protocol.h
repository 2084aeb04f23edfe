#pragma once

// The Unix socket on which a node serves the sessions of a coordinator on the same machine.
//
// The node accepts a connection with one heartbeat frame. The session then sends control frames,
// and FrameKind::kReplyGroup frames. Both ends require that the other runs as the same user, who
// can also read the cluster's secret.

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdint>
#include <string>

namespace mpp {

// Returns a name in the abstract namespace. See ActivateNode::direct_socket_id.
inline std::string make_direct_socket_name(uint64_t socket_id) {
  return fmt::format("{}pg_mpp.{:x}", '\0', socket_id);
}

inline bool is_peer_same_user(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid();
}

}  // namespace mpp

#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/cluster_version.h"
#include "common/error.h"
#include "network/message.h"

namespace mpp {

struct Endpoint {
  std::string name;
  std::string host;
  uint16_t port = 0;
};

// While a data node has a connection to a coordinator, it accepts another one only from the same
// dispatcher or from a promoted standby. A replaced or cloned coordinator thus disturbs nothing.
struct CoordinatorIdentity {
  static constexpr size_t kFixedFieldCount = 2;
  // Increases with every promotion.
  uint32_t timeline = 0;
  // Identifies one run of the dispatcher.
  uint64_t epoch_id = 0;
};

struct MeshOptions {
  NodeIndex node_index = kCoordinatorIndex;
  // A data node needs only the entries up to its own, because the others connect to it.
  std::vector<Endpoint> data_nodes;
  // Data nodes only: the interface on which data_nodes[node_index].port is opened.
  std::string listen_host;
  std::string secret;
  // A peer that is silent for this long is disconnected.
  std::chrono::milliseconds peer_timeout{5000};
  // Connections between machines always use TLS; this extends it to loopback connections.
  bool is_loopback_encrypted = false;
  // The coordinator only.
  CoordinatorIdentity coordinator;
  // A peer is accepted if its range overlaps this one.
  ClusterVersionRange versions = kSupportedVersions;
};

// All callbacks run on the network thread and must not block.
struct MeshCallbacks {
  std::function<void(Message)> on_message;
  std::function<void(NodeIndex)> on_connect;
  std::function<void(NodeIndex, const std::string& reason)> on_disconnect;
  // Optional. An attempt to connect to the node failed; it is repeated. The SQLSTATE is
  // kConnectionFailure unless the configuration of the two nodes does not match.
  std::function<void(NodeIndex, const ErrorInfo&)> on_connect_failure;
  // Data nodes only. Returns the reply to the request of a CandidateClient, or throws. Requests are
  // rare, so it may wait for the disk.
  std::function<std::string(std::string_view request)> answer_candidate;
};

// One authenticated TCP connection to every other node, with heartbeats and reconnection. The
// coordinator connects to the data nodes and does not listen.
//
// A message between two data nodes that are not connected waits for the connection; if there is
// none within peer_timeout, it is dropped and on_disconnect is called. A message from or to the
// coordinator never waits, so that no reply outlives the connection of its request.
class Mesh : public Transport {
 public:
  // Throws Error if the port cannot be opened.
  static std::unique_ptr<Mesh> create(MeshOptions options, MeshCallbacks callbacks);

  // Starts the network thread; the destructor stops and joins it.
  virtual void start() = 0;
  [[nodiscard]] virtual bool is_connected(NodeIndex node_index) const = 0;
};

}  // namespace mpp

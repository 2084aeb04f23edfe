#pragma once

#include <set>

#include "coordinator/cluster/dispatcher/node_supervisor.h"

namespace mpp {

// Makes data nodes store one position of the WAL. Never waits.
class PositionRequest {
 public:
  // Precondition: `position` is flushed, also on a required standby.
  PositionRequest(NodeSupervisor& supervisor, uint64_t position)
      : supervisor_(supervisor), position_(position) {}

  // Sends the request once on each connection. Returns how many of `nodes` are up.
  size_t send_to_nodes(const std::set<NodeIndex>& nodes);
  // Returns false if the message is not a reply to this request.
  bool handle_message(const NodeMessage& message);
  [[nodiscard]] const std::set<NodeIndex>& get_stored_nodes() const { return stored_nodes_; }

 private:
  NodeSupervisor& supervisor_;
  const uint64_t position_;
  const uint64_t request_id_ = supervisor_.allocate_request_id();
  // A node and the generation of its connection.
  std::set<std::pair<NodeIndex, uint32_t>> asked_connections_;
  std::set<NodeIndex> stored_nodes_;
};

}  // namespace mpp

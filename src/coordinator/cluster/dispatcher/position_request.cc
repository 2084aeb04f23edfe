#include "coordinator/cluster/dispatcher/position_request.h"

namespace mpp {

size_t PositionRequest::send_to_nodes(const std::set<NodeIndex>& nodes) {
  size_t up_count = 0;
  for (const NodeIndex index : nodes) {
    const uint32_t generation = get_node_status(index).get_generation();
    if (!get_node_status(index).is_reachable(generation)) continue;
    ++up_count;
    if (asked_connections_.emplace(index, generation).second)
      supervisor_.send({index, generation}, {request_id_, StoreCommitPosition{position_}});
  }
  return up_count;
}

bool PositionRequest::handle_message(const NodeMessage& message) {
  if (message.control.request_id != request_id_) return false;
  if (std::holds_alternative<EmptyReply>(message.control.body))
    stored_nodes_.insert(message.node_index);
  return true;
}

}  // namespace mpp

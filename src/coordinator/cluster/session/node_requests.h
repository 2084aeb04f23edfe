#pragma once

#include <map>
#include <ranges>

#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/shared/node_use.h"
#include "coordinator/cluster/shared/shared_state.h"

namespace mpp {

inline bool is_node_up(NodeIndex node_index) {
  return get_node_status(node_index).get_state() == NodeState::kUp;
}

// Sends each node its request, and waits for all replies, except those of the nodes for which
// `is_reply_needed` returns false meanwhile. Throws Error or PostgresError.
template <typename Reply, typename Request>
std::map<NodeIndex, Reply> request_from_nodes(const std::map<NodeIndex, Request>& requests,
                                              bool (*is_reply_needed)(NodeIndex) = nullptr) {
  const auto node_indexes = std::views::keys(requests);
  const NodeUse use(std::vector<NodeIndex>(node_indexes.begin(), node_indexes.end()));
  std::map<NodeIndex, PendingReply> pending_replies;
  for (const auto& [node_index, request] : requests) {
    pending_replies.try_emplace(node_index, node_index, request);
  }
  std::map<NodeIndex, Reply> replies;
  for (auto& [node_index, reply] : pending_replies) {
    if (is_reply_needed != nullptr) {
      while (is_reply_needed(node_index) && !reply.is_ready()) wait_for_messages();
      if (!is_reply_needed(node_index)) continue;
    }
    replies[node_index] = reply.template await<Reply>();
  }
  return replies;
}

}  // namespace mpp

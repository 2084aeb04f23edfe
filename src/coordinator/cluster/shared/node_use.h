#pragma once

#include <span>
#include <vector>

#include "common/shard_map.h"

namespace mpp {

// Makes a planned stop or removal of the nodes wait while it exists. For a session's work that
// would fail without them, and that no shard lock covers.
class NodeUse {
 public:
  explicit NodeUse(std::span<const NodeIndex> node_indexes);
  NodeUse(const NodeUse&) = delete;
  NodeUse& operator=(const NodeUse&) = delete;
  ~NodeUse();

 private:
  const std::vector<NodeIndex> node_indexes_;
};

[[nodiscard]] bool is_node_used_by_session(NodeIndex node_index);
// If this is false, no new read uses the node.
[[nodiscard]] bool has_listed_replica(const ShardMap& map, NodeIndex node_index);

}  // namespace mpp

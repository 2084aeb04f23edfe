#pragma once

#include <memory>
#include <set>

#include "engine/control/cluster_layout.h"

namespace mpp {

// Returns the newest published shard map. A reader calls this after it has taken its snapshot. For
// sessions and for all threads of the dispatcher. After a start of the server, a session waits for
// the first map, and throws Error or PostgresError if there is none.
std::shared_ptr<const ShardMap> get_shard_map();
// Returns the active cluster version, which never decreases. Waits and throws as get_shard_map().
uint32_t get_cluster_version();
// Returns the nodes that it lists.
std::set<NodeIndex> list_nodes_with_replicas(const ShardMap& map = *get_shard_map());
// Returns the nodes of which half must store each commit's position. They are those of the map,
// unless the dispatcher has started with a layout whose change of that set has not taken effect.
std::set<NodeIndex> list_quorum_nodes();
// Returns whether fewer than half of those nodes are up.
bool are_most_nodes_down();

struct Witnesses {
  // None, or the kWitnessCount nodes that a check of the coordinator's disk must ask.
  std::vector<NodeIndex> nodes;
  // Whether they suffice for a commit whose record was flushed before this was read.
  bool are_active = false;
};
Witnesses get_witnesses();

// Returns the newest published node list, or the configured one before the first map. After a call
// of any of these functions, get_data_nodes() has every node of the result.
const std::vector<ClusterNode>& get_cluster_nodes();
inline uint32_t get_node_count() { return get_cluster_nodes().size(); }
// Returns may_have_had_more_nodes() of the published layout.
bool may_cluster_have_shrunk();

// For the dispatcher's main thread. Precondition: `layout` is durable, also on the standby.
void publish_shard_map(const ClusterLayout& layout, const std::set<NodeIndex>& quorum_nodes);
// For the dispatcher's main thread. Precondition: a map is published.
void publish_witnesses(std::vector<NodeIndex> nodes, bool are_active);

}  // namespace mpp

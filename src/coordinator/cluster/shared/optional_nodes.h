#pragma once

// Which data nodes a check of this server's disk must await. These call no PostgreSQL function.

#include <map>

#include "engine/control/known_nodes.h"

namespace mpp {

// Returns select_optional_nodes() for this server's configuration and its machine's last resize,
// without the required nodes and the layout's `running_drained_nodes`.
std::set<NodeIndex> list_optional_nodes(const ClusterLayout& layout,
                                        const std::set<NodeIndex>& running_drained_nodes);

// Returns the addresses of the nodes that the operator's configuration file has in use.
std::map<NodeIndex, ClusterNode> read_required_nodes();

// Removes those that are in use in `layout_nodes`, which must be from a confirmed disk. The file
// shows no resize of them that this disk lacks, and is outdated once they are drained or removed.
void discard_required_nodes(const std::vector<ClusterNode>& layout_nodes);

}  // namespace mpp

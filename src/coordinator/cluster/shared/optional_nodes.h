#pragma once

#include "engine/control/known_nodes.h"

namespace mpp {

// Returns select_optional_nodes() for this server's configuration and its machine's last resize,
// without the nodes that the operator's configuration file has in use. Calls no PostgreSQL
// function.
std::set<NodeIndex> list_optional_nodes(const ClusterLayout& layout);

}  // namespace mpp

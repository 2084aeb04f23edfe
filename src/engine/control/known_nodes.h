#pragma once

// The nodes that the check of a coordinator's disk asks. journal/joint-rollback.md has the reasons.

#include <set>
#include <vector>

#include "engine/control/cluster_layout.h"

namespace mpp {

// Returns `layout_nodes`, and then the further configured ones, which a resize may have added after
// the disk was copied.
std::vector<ClusterNode> list_known_nodes(const std::vector<ClusterNode>& layout_nodes,
                                          const std::vector<ClusterNode>& configured_nodes);

// Returns those of them that may be stopped for good, so that the check must end without their
// answers. Some resize has stored a map with `resize_map_version`, unless that is 0.
std::set<NodeIndex> select_optional_nodes(const ClusterLayout& layout,
                                          const std::vector<ClusterNode>& configured_nodes,
                                          uint64_t resize_map_version);

}  // namespace mpp

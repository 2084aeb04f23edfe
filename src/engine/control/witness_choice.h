#pragma once

#include <set>
#include <span>

#include "engine/control/cluster_layout.h"

namespace mpp {

// Returns kWitnessCount of `candidates`, which are indexes into `nodes`, spread evenly over the
// zones and then over the hosts. Returns none if too few candidates are not being drained.
std::set<NodeIndex> choose_witnesses(std::span<const ClusterNode> nodes,
                                     std::set<NodeIndex> candidates);

}  // namespace mpp

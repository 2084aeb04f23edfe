#pragma once

#include <span>

#include "engine/control/cluster_layout.h"
#include "transaction/register/register_protocol.h"

namespace mpp {

inline constexpr size_t kDefaultVoterCount = 5;

// Returns up to `max_count` indexes into `nodes`: first of `voters`, and then of `candidates`. They
// are spread evenly over the zones and then over the hosts. None is being drained.
VoterSet choose_voters(std::span<const ClusterNode> nodes, const VoterSet& voters,
                       const VoterSet& candidates, size_t max_count);

}  // namespace mpp

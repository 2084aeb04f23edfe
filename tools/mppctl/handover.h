#pragma once

#include <vector>

#include "mppctl/server.h"

namespace mppctl {

// Moves the leaderships and votes of the data nodes among `servers` to other replicas, and waits
// for the reads that use them, so that their stop fails no transaction. Gives up at the deadline,
// or if no coordinator answers. With `keeps_last_replicas`, throws if the stop would make a
// mirrored shard unavailable.
void hand_over_shards(const ClusterConfig& config, const std::vector<Server>& servers,
                      bool keeps_last_replicas, Clock::time_point deadline);

}  // namespace mppctl

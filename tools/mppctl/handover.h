#pragma once

#include <vector>

#include "mppctl/server.h"

namespace mppctl {

struct HandoverOptions {
  // Throw if the stop would make a mirrored shard unavailable, or if that cannot be determined.
  bool keeps_last_replicas = false;
  // Throw if the stop would fail a transaction, unless it also makes a shard unavailable, as in a
  // shutdown of the cluster.
  bool keeps_transactions = false;
  Clock::time_point deadline;
};

// Moves the leaderships and votes of the data nodes among `servers` to other replicas, and waits
// for the reads that use them, so that their stop fails no transaction. Unless `options` forbid it,
// gives up at the deadline, or if no coordinator answers.
void hand_over_shards(const ClusterConfig& config, const std::vector<Server>& servers,
                      const HandoverOptions& options);

}  // namespace mppctl

#pragma once

#include "engine/replication/replication_environment.h"

namespace mpp {

// Frees space for a copy by removing the SalvagedFiles that no shard's leader has any more. Their
// live rows are in other files, so it first verifies all files of the shards that have fewer than
// `copy_count` replicas. If a leader does not answer or has a damaged file, it logs that and
// removes nothing.
void remove_obsolete_salvaged_files(const ReplicationEnvironment& environment, size_t copy_count);

}  // namespace mpp

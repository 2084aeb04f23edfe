#pragma once

#include "transaction/snapshot.h"

namespace mpp {

// Returns whether the operator has accepted a data loss since `snapshot` was taken. The changes
// since such a snapshot are unknown, because no deletion marks a lost row. A caller that reads
// changes must call this after it has taken its own snapshot. Waits and throws as get_shard_map().
bool precedes_data_loss(const DistributedSnapshot& snapshot);

}  // namespace mpp

#pragma once

#include <cstdint>

#include "common/types.h"
#include "transaction/snapshot.h"

namespace mpp {

// The latest point in the coordinator's history that a data node knows of. The node stores it and
// presents it in each handshake, so that the coordinator can detect that its own disk is an old
// copy. `epoch_id` identifies one run of the dispatcher, and `position` is a transaction id that
// was durable in that run.
struct EpochPosition {
  uint64_t epoch_id = 0;
  Gxid position = kInvalidGxid;
  // These two let the coordinator detect a disk of another cluster or of another node.
  uint64_t cluster_id = 0;
  NodeIndex node_index = 0;
  // The coordinator's timeline, which rises with every promotion of a standby.
  uint32_t timeline = 0;
  // The end of the last commit record in the coordinator's WAL that the node has heard of.
  uint64_t commit_position = 0;
  // The highest active cluster version that the node has heard of. It bounds what the node writes.
  uint32_t cluster_version = 0;
};

}  // namespace mpp

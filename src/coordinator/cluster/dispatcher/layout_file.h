#pragma once

// The durable ClusterLayout. Loading and flushing need a transaction, and throw Error or
// PostgresError.

#include <optional>

#include "engine/control/cluster_layout.h"

namespace mpp {

// Returns the stored layout with the configured addresses. If none is stored, first stores that of
// a new cluster, or that of a cluster of format version 1. Precondition: begin_epoch() has not run.
ClusterLayout load_layout();

// Returns the layout that a standby has replayed, if any. The caller must discard the result if the
// replay has advanced during the call.
std::optional<ClusterLayout> read_replayed_layout();

// Returns the number of replicas that each shard should have. It is at least 2 if the loaded layout
// had mirrors, whatever this server's mpp.mirrors is.
size_t get_target_copy_count();

// Atomically replaces the stored layout, after the vote numbers that have been received so far.
// Returns the end of its WAL, which is flushed.
uint64_t flush_layout(const ClusterLayout& layout);

// Returns whether the cluster was created with five voters, or has had witnesses.
bool read_voter_limit();

}  // namespace mpp

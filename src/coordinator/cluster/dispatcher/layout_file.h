#pragma once

// The durable ClusterLayout. Both functions need a transaction, and throw Error or PostgresError.

#include "engine/control/cluster_layout.h"

namespace mpp {

// Returns the stored layout with the configured addresses. If none is stored, first stores that of
// a new cluster, or that of a cluster of format version 1. Precondition: begin_epoch() has not run.
ClusterLayout load_layout();

// Atomically replaces the stored layout, after the vote numbers that have been received so far.
// Returns the end of its WAL, which is flushed.
uint64_t flush_layout(const ClusterLayout& layout);

}  // namespace mpp

#pragma once

// The durable ClusterLayout. Loading and flushing need a transaction, and throw Error or
// PostgresError.

#include <optional>
#include <set>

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
// `quorum_nodes` is the result of list_quorum_nodes() until the layout has taken effect. Returns
// the end of its WAL, which is flushed.
uint64_t flush_layout(const ClusterLayout& layout, const std::set<NodeIndex>& quorum_nodes);

// Returns the quorum nodes that belong to `layout`, which must be the stored one.
std::set<NodeIndex> read_quorum_nodes(const ClusterLayout& layout);

// Records that the stored layout has taken effect, so that its own nodes are the quorum nodes.
void clear_previous_nodes();

// Returns the witnesses that a check of this disk must ask.
std::set<NodeIndex> read_witnesses();
// Replaces them, and returns the end of the flushed WAL. Precondition: they are not active.
uint64_t flush_witnesses(const std::set<NodeIndex>& witnesses);

// Returns the drained nodes that were up when a dispatcher last saw them.
std::set<NodeIndex> read_running_drained_nodes();
void flush_running_drained_nodes(const std::set<NodeIndex>& nodes);

}  // namespace mpp

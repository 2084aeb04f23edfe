#pragma once

// A commit is acknowledged only when most witnesses, or half of the nodes that hold replicas, know
// its position. A started coordinator asks enough of both, so it meets a node that detects a disk
// without the commit.

#include <cstdint>
#include <span>

#include "common/types.h"

namespace mpp {

// Precedes a record that store_commit_position() will store. Throws Error if too few nodes are up
// for mpp.peer_timeout, or PostgresError.
void require_commit_quorum();

// For a subscription's worker. Returns when all earlier commits are as safe as acknowledged ones.
// Throws Error or PostgresError.
void store_earlier_commits();

// For the end of a transaction. Waits until enough nodes have flushed `position`, the end of a
// commit record. `participants` are asked first. If too few nodes remain, it waits for their
// return. After mpp.peer_timeout, a cancel request, has_commit_timed_out() or the client's exit
// ends that wait, and closes the client's connection. Does nothing unless `position` is flushed,
// also on a required standby.
void store_commit_position(uint64_t position, std::span<const NodeIndex> participants) noexcept;

}  // namespace mpp

#pragma once

#include <cstdint>
#include <span>

#include "common/types.h"

namespace mpp {

// For the commit callback. Waits until enough data nodes have flushed `position`, the end of a
// commit record, that they detect any disk of the coordinator or its standby which lacks it. Nodes
// that are down are not awaited, and none for longer than mpp.peer_timeout. `participants` are
// asked first. Does nothing unless `position` is flushed, also on a required standby.
void store_commit_position(uint64_t position, std::span<const NodeIndex> participants) noexcept;

}  // namespace mpp

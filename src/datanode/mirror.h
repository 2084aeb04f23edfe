#pragma once

// The host's streaming replication, on both servers of a pair.

#include <cstdint>

#include "storage/durable_store.h"

namespace mpp {

// For the primary. These implement the methods of DurableStore; `flushed` is left at zero.
ReplicationPositions read_mirror_positions();
void set_latch_at_mirror_flush(uint64_t position);

// Returns when the server is not in recovery, or must shut down. Until then it answers on the
// engine's port, and promotes the server if the coordinator asks for that.
void wait_for_promotion();

}  // namespace mpp

#pragma once

#include <cstdint>

namespace mpp {

// Adds this process to PostgreSQL's queue for synchronous replication, without waiting. Once a
// standby has flushed `position`, its WAL sender removes the entry and sets the process's latch.
// Precondition: the caller holds SyncRepLock exclusively, and is not in the queue.
void join_flush_queue(uint64_t position);

}  // namespace mpp

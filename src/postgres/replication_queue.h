#pragma once

#include <cstdint>

namespace mpp {

// Adds this process to PostgreSQL's queue for synchronous replication, without waiting. Once a
// standby has flushed `position`, its WAL sender removes the entry and sets the process's latch.
// Precondition: the caller holds SyncRepLock exclusively, and is not in the queue.
void join_flush_queue(uint64_t position);

// Raises the positions that count as written, flushed and replayed by the synchronous standby, and
// wakes the processes that wait for them.
void raise_confirmed_positions(uint64_t write_position, uint64_t flush_position,
                               uint64_t replay_position);
// Makes no position count as confirmed.
void reset_confirmed_positions();

}  // namespace mpp

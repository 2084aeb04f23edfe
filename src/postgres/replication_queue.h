#pragma once

#include <cstdint>

namespace mpp {

// Adds this process to PostgreSQL's queue for synchronous replication, without waiting. Once
// `position` is confirmed, the entry is removed and the process's latch is set.
// Precondition: the caller holds SyncRepLock exclusively, and is not in the queue.
void join_flush_queue(uint64_t position);

// Raises the positions that count as written, flushed and replayed by the synchronous standby, and
// wakes the processes that wait for them.
void raise_confirmed_positions(uint64_t write_position, uint64_t flush_position,
                               uint64_t replay_position);
// Returns the highest position up to `limit` for which a process waits, or 0.
uint64_t find_last_waiting_position(uint64_t limit);

}  // namespace mpp

#pragma once

// Waits for the standby coordinator. Without a synchronous standby, every WAL position counts as
// replicated. README.md has the rules and their proof. Functions throw Error or PostgresError.

#include <chrono>
#include <cstdint>

#include "common/error.h"

namespace mpp {

// Returns whether commits wait for a standby.
bool is_standby_required();

// Returns whether the standby has flushed the WAL up to `position` within `timeout`. It may return
// false early if an interrupt is pending. Precondition: `position` is flushed locally.
bool wait_for_standby(uint64_t position, std::chrono::milliseconds timeout);

// For sessions: throws unless the standby flushes `position` within mpp.peer_timeout.
void require_replicated(uint64_t position);
Error make_standby_timeout_error();

// For the dispatcher, which must go on admitting queries: waits briefly, and not at all while the
// standby lacks a position for which an earlier call has failed.
[[nodiscard]] bool try_replicate_in_dispatcher(uint64_t position);
[[nodiscard]] bool is_standby_stalled();

// Returns whether the standby is known to have the commit record of `gxid`. Does not wait, and
// needs no transaction. Precondition: pg_xact shows `gxid` as committed.
[[nodiscard]] bool is_commit_known_replicated(uint64_t gxid);

// Returns whether PostgreSQL would wait for the standby if the current transaction committed now.
[[nodiscard]] bool will_commit_wait_for_standby();
// The last step before a commit record. Until finish_commit_replication(), a cancel request cannot
// end PostgreSQL's wait for the standby.
void begin_commit_replication();
// Called at the end of every transaction. Returns false if its commit record is not replicated,
// which happens only while the server stops.
bool finish_commit_replication(bool is_committed) noexcept;

// Stops this server permanently, because the data nodes follow a promoted standby.
void stop_superseded_coordinator();

}  // namespace mpp

#pragma once

// Waits for the standby coordinator. Without a synchronous standby, every WAL position counts as
// replicated. README.md has the rules and their proof. Functions throw Error or PostgresError.

#include <chrono>
#include <cstdint>

#include "common/error.h"

namespace mpp {

// Returns whether this server has a synchronous standby, which may be detached.
bool is_standby_configured();
// Returns whether commits wait for a standby.
bool is_standby_required();
// These set the result of is_standby_required(). The first is for the postmaster, after it has
// created the shared memory. The second is for the succession worker, and may end all waits.
void initialize_standby_requirement(bool is_required);
void set_standby_requirement(bool is_required);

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

// Returns whether the current transaction, if it committed now, would have a commit record that is
// flushed, also on a required standby.
[[nodiscard]] bool is_commit_synchronous();
// Returns whether statement_timeout or transaction_timeout has expired, which PostgreSQL disables
// before a commit, or the wait has lasted 24 times mpp.peer_timeout. Safe in a signal handler.
[[nodiscard]] bool has_commit_timed_out(std::chrono::steady_clock::time_point wait_start_time);
// The last step before a record for which PostgreSQL waits for the standby. Until
// finish_commit_replication(), a cancel request cannot end that wait. Once the wait has lasted for
// mpp.peer_timeout, a cancel request or such a timeout closes the client's connection instead.
void begin_commit_replication();
// Called at the end of every transaction. Returns false if its commit record is not replicated,
// which happens only while the server stops.
bool finish_commit_replication(bool is_committed) noexcept;

// Stops this server permanently, because the data nodes follow a promoted standby.
void stop_superseded_coordinator();

}  // namespace mpp

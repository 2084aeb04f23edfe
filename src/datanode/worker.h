#pragma once

// What the engine worker and the evaluator workers have in common.

#include <absl/functional/function_ref.h>

#include <chrono>

namespace mpp {

// Relative to the data directory, which is the working directory of every server process.
// Base backups skip names with this prefix. Emptied at every start of the engine.
inline constexpr char kTemporaryDirectory[] = "pgsql_tmp_mpp";

// Called from _PG_init. The worker starts after recovery, and again a second after it exits.
// With `starts_in_recovery`, it also runs on a server that replays another one's WAL.
void register_worker(const char* name, const char* function_name, bool starts_in_recovery = false);

// Unblocks signals and connects to the database, or to none if `database_name` is null. Reports
// errors with ereport.
void connect_worker(const char* database_name = "postgres");

// Commits if `function` returns, and aborts if it throws.
void run_in_transaction(absl::FunctionRef<void()> function);

// Sleeps until the latch is set, the timeout passes or `socket` has one of the WL_SOCKET events.
// Then resets the latch and handles interrupts. Exits if the postmaster has died.
void wait_for_event(std::chrono::milliseconds timeout, int socket = -1, int socket_events = 0);

}  // namespace mpp

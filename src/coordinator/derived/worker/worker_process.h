#pragma once

// What the launcher and the maintenance workers have in common. Functions throw Error or
// PostgresError unless they are marked as C-style.

#include <absl/functional/function_ref.h>

#include <chrono>
#include <optional>

#include "common/error.h"
#include "postgres/server.h"

extern "C" {
#include "postmaster/bgworker.h"
}

namespace mpp {

inline constexpr std::chrono::milliseconds kMaintenancePollInterval{250};

BackgroundWorker describe_worker(const char* name, const char* function_name);

// C-style code. InvalidOid gives access to only the shared catalogs.
void connect_worker(Oid database_oid, const char* query_priority);

// Commits `function` in a transaction with an active snapshot, or aborts it and returns its error.
// `activity` is shown in pg_stat_activity.
std::optional<ErrorInfo> try_transaction(const std::string& activity,
                                         absl::FunctionRef<void()> function);

// Waits for the latch, applies a changed configuration, and discards a cancel request.
void wait_for_work(std::optional<std::chrono::milliseconds> timeout);

// The same, for the whole `duration`.
void sleep_in_worker(std::chrono::milliseconds duration);

// Returns whether a worker that has run since `start_time` must exit for one that cannot start.
bool must_release_worker_slot(std::chrono::steady_clock::time_point start_time);

}  // namespace mpp

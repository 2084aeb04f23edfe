#pragma once

// Enumerates the snapshots that PostgreSQL's snapshot manager holds for this process. PostgreSQL
// has no hook for taking a snapshot and keeps both of its lists private, so this module depends on
// the internals of snapmgr.c, which a port to another major version must check.

#include <absl/functional/function_ref.h>

#include "postgres/server.h"

extern "C" {
#include "utils/snapshot.h"
}

namespace mpp {

// Calls `visit` at least once for each MVCC snapshot that is on the active stack or registered.
// That includes the transaction snapshot of REPEATABLE READ, exported snapshots and those of
// cursors, but not the catalog snapshot. Does not call malloc() or raise an error, so a signal
// handler may call it if it has not interrupted the snapshot manager.
void visit_held_snapshots(absl::FunctionRef<void(Snapshot)> visit);

// Called from _PG_init.
void initialize_held_snapshots();

}  // namespace mpp

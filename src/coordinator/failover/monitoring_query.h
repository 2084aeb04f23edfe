#pragma once

// An operator must be able to inspect a coordinator that is not confirmed. These functions tell
// which queries describe only the server, and not stored data. They report errors with ereport.

#include "postgres/server.h"

struct PlannedStmt;

namespace mpp {

// Returns whether `plan` reads no table but the shared catalogs that status views join. Each
// function that it calls must be checked too.
bool is_status_query(const PlannedStmt& plan);
// The same, and a member of pg_monitor runs it.
bool is_monitoring_query(const PlannedStmt& plan);
bool is_monitoring_function(Oid function_oid);
// Returns whether a function that is not volatile may read tables with its caller's snapshot.
bool may_run_query(Oid function_oid);

}  // namespace mpp

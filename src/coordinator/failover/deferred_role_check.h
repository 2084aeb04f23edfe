#pragma once

// A worker of `pg_dump --role` sets its role before it imports the snapshot of its leader, which
// may block the standby's replay. That SET ROLE cannot wait, so it is checked again after the
// replay.

namespace mpp {

// Returns whether another session with this login role and database has an exported snapshot.
bool may_import_snapshot();

void defer_role_check(const char* role_name);

// Precondition: the catalog is current. Throws Error if the session has a role whose check was
// deferred, and may not set it.
void run_deferred_role_check();

}  // namespace mpp

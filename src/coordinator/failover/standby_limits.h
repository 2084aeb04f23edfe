#pragma once

// PostgreSQL lets a standby replay WAL only while max_connections and four similar settings are at
// least as high as on the server that wrote it. The control file has that server's values.

namespace mpp {

// Called from _PG_init of a standby. Raises the settings that are too low, until the next start.
void raise_standby_limits();
// Returns whether the standby has paused its replay because the coordinator's values have risen.
// Throws PostgresError.
bool is_replay_blocked();

}  // namespace mpp

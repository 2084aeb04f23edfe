#pragma once

// A table that unlogged_tables.h has made logged must still accept foreign keys to unlogged tables,
// as when a dump is restored. PostgreSQL refuses those for a logged table.

#include "postgres/server.h"

struct AlterTableStmt;

namespace mpp {

// Called before the statement. If it adds such a key, makes the referenced table logged too. If
// that is in use, suspends the logging of the altered table instead, and returns it for
// resume_logging(). Otherwise returns InvalidOid. Throws Error or PostgresError.
Oid prepare_unlogged_foreign_keys(const AlterTableStmt& statement);

}  // namespace mpp

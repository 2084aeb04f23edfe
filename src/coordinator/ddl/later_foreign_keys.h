#pragma once

// A table that unlogged_tables.h has made logged must still accept foreign keys to unlogged tables,
// as when a dump is restored. PostgreSQL refuses those for a logged table.

struct AlterTableStmt;

namespace mpp {

// Called before the statement. If it adds such a key, makes the referenced table logged too. Throws
// Error or PostgresError.
void prepare_later_foreign_keys(const AlterTableStmt& statement);

}  // namespace mpp

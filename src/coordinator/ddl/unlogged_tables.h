#pragma once

// After a crash or a restore, PostgreSQL resets unlogged sequences and heap tables, but an unlogged
// distributed table keeps its rows. Those rows must therefore depend on neither. Functions throw
// Error or PostgresError.

#include "postgres/postgres_objects.h"

namespace mpp {

// `relation_oid` is a table or a sequence that a statement has created or altered. Makes the
// sequences logged that belong to an unlogged distributed table.
void make_owned_sequences_logged(Oid relation_oid);

// These two throw if a foreign key leads from a distributed table to an unlogged heap table.
void check_referenced_persistence(Oid constraint_oid);
void check_foreign_key_persistence(Relation table);

}  // namespace mpp

#pragma once

// After a crash or a restore, PostgreSQL resets unlogged sequences and heap tables, but an unlogged
// distributed table keeps its rows. Those rows must therefore depend on neither. Functions throw
// Error or PostgresError.

#include <vector>

#include "postgres/postgres_objects.h"

namespace mpp {

// The relation need not exist.
bool is_unlogged(Oid relation_oid);

// Makes the table logged, and the tables that it references. Returns false, and changes none, if
// one has an open cursor or queued trigger events. Throws unless the role owns them all.
bool try_make_table_logged(Oid table_oid, Oid role_oid);

// Makes a logged table unlogged for one statement, so that PostgreSQL accepts a key to an unlogged
// table. Returns false, and changes nothing, if it is in use.
bool try_suspend_logging(Oid table_oid);
// Must follow before the statement ends. The referenced tables become logged by the commit.
void resume_logging(Oid table_oid);

// `relation_oid` is a table or a sequence that a statement has created or altered. Makes the
// sequences logged that belong to an unlogged distributed table.
void make_owned_sequences_logged(Oid relation_oid);

// Called after PostgreSQL has changed the persistence of the table, and with it of its sequences.
void reset_owned_sequence_logs(Oid table_oid);

// If the constraint is a foreign key from a distributed table to an unlogged heap table, makes that
// one logged. If it has an open cursor or queued trigger events, that is postponed to the commit.
void make_referenced_table_logged(Oid constraint_oid);
// Called before the commit, when the transaction's triggers have fired and its cursors are closed.
// Throws if it has written a distributed table that still references an unlogged heap table.
void convert_postponed_tables();

// Returns the foreign keys from and to the table.
std::vector<Oid> list_foreign_key_constraints(Relation table);

}  // namespace mpp

#pragma once

// Logical decoding reads the coordinator's WAL, which has no rows of distributed tables. These
// functions turn every way in which a consumer could miss such rows into an error.

#include "postgres/server.h"

namespace mpp {

// Throws Error if any publication of the database includes a distributed table: by name, as a
// partition, through its schema or through ALL TABLES. Called at the end of a DDL statement.
void check_publications();

// Called before a statement changes rows of a distributed table. Throws Error if the table is
// published, which two concurrent DDL statements can achieve.
void note_table_change(Oid table_oid);

// Called before each commit. If the transaction has such changes, writes a WAL record at which
// decoding fails, unless the slot's output plugin is limited to publications. Throws PostgresError.
void log_undecodable_changes();

// Registers the resource manager of that record. Called from _PG_init.
void register_decoding_resource_manager();

}  // namespace mpp

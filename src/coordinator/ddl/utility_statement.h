#pragma once

// Follows the DDL statements that PostgreSQL runs. All functions report errors with ereport.

#include "postgres/hook_calls.h"

extern "C" {
#include "catalog/objectaccess.h"
#include "nodes/parsenodes.h"
}

namespace mpp {

// Removes the mpp options from the statement, runs it, and then makes the data nodes' storage agree
// with the catalog.
void run_ddl_statement(UtilityCall call, UtilityStage next_stage);
// Applies the changes that the transaction's statements have postponed to its commit.
void finish_ddl_transaction();
// Called for each object that a statement creates, alters or drops.
void note_object_access(ObjectAccessType access, Oid class_oid, Oid object_oid, int column_number);
// Called from _PG_init.
void register_placement_label_provider();

// Returns the statement if it is CREATE TABLE AS, also below EXPLAIN, or null.
CreateTableAsStmt* find_create_table_as(Node* statement);
// Returns the new partition of ATTACH PARTITION, or InvalidOid. Throws PostgresError.
Oid find_attached_table(Node* statement);

}  // namespace mpp

#pragma once

// PostgreSQL keeps the stored rows if a cast does not change a datum's bytes, but the data nodes
// store some such types differently (integer and oid, or timestamp and timestamptz). These
// functions make PostgreSQL rewrite the table in that case, and keep its rows when an integer
// column is widened. They throw Error or PostgresError.

#include <absl/functional/function_ref.h>

#include <vector>

#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "nodes/parsenodes.h"
}

namespace mpp {

// Edits the ALTER COLUMN ... TYPE commands of an ALTER TABLE statement.
void prepare_type_changes(AlterTableStmt* statement);

// For ALTER TYPE ... ALTER ATTRIBUTE ... CASCADE, whose commands cannot have a USING clause. Calls
// `alter_type` while the affected typed tables are detached from the type, then applies the same
// commands to each with ALTER TABLE, and attaches it again.
void alter_type_and_typed_tables(AlterTableStmt* statement, const char* query_text,
                                 absl::FunctionRef<void()> alter_type);

// Throws unless rows that were stored with `old_columns` can be read with the table's current
// columns. Called for every table whose columns a statement has altered without a rewrite.
void check_stored_types(Relation table, const std::vector<ColumnSchema>& old_columns);

}  // namespace mpp

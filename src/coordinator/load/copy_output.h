#pragma once

// Lets the data nodes format the rows of COPY TO. PostgreSQL's DoCopyTo() always runs, and writes
// the header; the scan of its query returns no rows.

#include "coordinator/load/copy_to_state.h"

namespace mpp {

// Called after the executor has started. Reports errors with ereport.
void redirect_copied_rows(QueryDesc* query);

// Makes pg_stat_progress_copy show `table_oid`, which may be invalid, for the next COPY of a query.
void set_copied_table(Oid table_oid);

// Runs COPY TO with ON_NODES, and returns the row count. `statement` has a query. Throws Error or
// PostgresError.
uint64_t export_on_nodes(ParseState* parse_state, const CopyStmt& statement);

}  // namespace mpp

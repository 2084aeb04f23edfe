#pragma once

// Lets the data nodes format the rows of COPY TO. PostgreSQL's DoCopyTo() always runs, and writes
// the header; the scan of its query returns no rows.

#include "coordinator/load/copy_to_state.h"
#include "coordinator/load/output_columns.h"
#include "coordinator/query/executor/engine_scan.h"
#include "execution/load/export_protocol.h"

namespace mpp {

// Called after the executor has started. Reports errors with ereport.
void redirect_copied_rows(QueryDesc* query);

// Makes pg_stat_progress_copy show `table_oid`, which may be invalid, for the next COPY of a query.
void set_copied_table(Oid table_oid);

// Runs COPY TO with ON_NODES, and returns the row count. `statement` has a query. Throws Error or
// PostgresError.
uint64_t export_on_nodes(const ExportRequest& request, FileEncoding encoding);

// Calls BeginCopyTo() for the statement's query. A callback replaces the statement's output.
CopyToState begin_query_copy(const ExportRequest& request, copy_data_dest_cb callback);
// Returns null unless the rows of `query` are those of an engine scan.
EngineScan* find_whole_query_scan(const QueryDesc& query);
// Adds rows that PostgreSQL has not seen to its counts.
void count_copied_rows(const QueryDesc& query, const ExportReport& counts);

}  // namespace mpp

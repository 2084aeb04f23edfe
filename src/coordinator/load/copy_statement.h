#pragma once

// Takes over COPY FROM. PostgreSQL's CopyFrom() always runs; it reads from a
// callback that yields either the whole input or the lines that the data nodes defer.
// Turns COPY TO of a distributed table into that of a query; see copy_output.h.

#include "postgres/hook_calls.h"

namespace mpp {

// Runs a COPY FROM, or a COPY TO with ON_NODES, itself, and passes other statements on. Reports
// errors with ereport.
void run_copy_statement(UtilityCall call, UtilityStage next_stage);
// Called from _PG_init.
void define_copy_settings();

}  // namespace mpp

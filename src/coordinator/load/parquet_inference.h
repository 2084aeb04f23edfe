#pragma once

// Gives read_parquet('URL') the columns of its files. PostgreSQL has no hook before it resolves
// names, so a statement is analyzed twice: first with a placeholder for the function's result and
// for each reference to its columns, and then with a call of mpp.scan_parquet() and a column list.

#include "postgres/server.h"

extern "C" {
#include "parser/parse_node.h"
}

namespace mpp {

// Called after the analysis of `query`, which it replaces if that calls read_parquet(). Reports
// errors with ereport.
void expand_parquet_calls(ParseState* state, Query* query);

}  // namespace mpp

#pragma once

// Lets the data nodes write the rows of INSERT ... SELECT, CREATE TABLE AS and REFRESH MATERIALIZED
// VIEW. PostgreSQL's statement runs as usual, but its scan returns no rows.

#include "postgres/server.h"

extern "C" {
#include "executor/execdesc.h"
}

namespace mpp {

// Moves the casts and defaults of INSERT ... SELECT into a subquery, which can be distributed as a
// whole, so that PostgreSQL has nothing left to compute.
void push_down_target_list(::Query* insert);

// Called after the executor has started. Both functions report errors with ereport.
void redirect_stored_rows(QueryDesc* query);

}  // namespace mpp

#pragma once

#include "postgres/server.h"

extern "C" {
#include "executor/execdesc.h"
}

namespace mpp {

// COPY and REFRESH take their snapshot before they lock the tables of their query. At READ
// COMMITTED, this gives such a query a new snapshot if a table has been rewritten in between.
// Called before its executor starts. C-style code.
void renew_outdated_snapshot(QueryDesc* query);

}  // namespace mpp

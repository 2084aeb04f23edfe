#pragma once

// Keeps the column names in a copy's option order_by valid. Functions throw Error or PostgresError.

#include "postgres/server.h"

namespace mpp {

// Throws unless the option names distinct stored columns that the data nodes can sort.
void check_order_option(Oid index_oid);

void rename_order_column(Oid index_oid, const char* old_name, const char* new_name);

}  // namespace mpp

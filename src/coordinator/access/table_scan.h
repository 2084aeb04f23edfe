#pragma once

// The access method's callbacks that gather a table's rows on the coordinator, for COPY TO,
// ANALYZE, rewrites, TABLESAMPLE and PostgreSQL plans.

#include "postgres/server.h"

extern "C" {
#include "access/tableam.h"
}

namespace mpp {

void set_scan_callbacks(TableAmRoutine& routine);

}  // namespace mpp

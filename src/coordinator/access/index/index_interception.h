#pragma once

// An index on a distributed table keeps its access method in the catalog, but stays empty: the
// nodes or index_checks.h enforce and look up its keys. Its insert and scan functions are replaced
// in the relcache entry, by a table callback that PostgreSQL always calls first.

#include "postgres/server.h"

extern "C" {
#include "access/tableam.h"
}

namespace mpp {

// Replaces the functions of the table's indexes. The replacement lasts while the caller keeps the
// indexes open. Reports errors with ereport.
void intercept_indexes(Relation table);

void set_index_callbacks(TableAmRoutine& routine);

}  // namespace mpp

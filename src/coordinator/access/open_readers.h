#pragma once

// The session's open queries that neither lock nor change rows, such as most cursors. After the
// transaction's own rewrite, they go on reading the old storage. Functions throw Error or
// PostgresError.

#include <vector>

#include "postgres/postgres_objects.h"

struct QueryDesc;

namespace mpp {

// Called when the executor has started.
void register_open_reader(const QueryDesc& query);

// Returns a snapshot for each reference to the table that such a query holds.
std::vector<Snapshot> list_reader_snapshots(Relation table);

}  // namespace mpp

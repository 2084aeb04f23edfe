#pragma once

// The session's open queries that change no rows, such as cursors. After the
// transaction's own rewrite, they go on reading the old storage. Functions throw Error or
// PostgresError.

#include <vector>

#include "postgres/postgres_objects.h"

struct QueryDesc;

namespace mpp {

// Called when the executor has started.
void register_open_reader(const QueryDesc& query);

struct ReaderReference {
  Snapshot snapshot = nullptr;
  // The query, or the one that it is a part of, has a locking clause, and so finds rows by their
  // ctids.
  bool has_row_marks = false;
};

// Returns each reference to the table that such a query holds.
std::vector<ReaderReference> list_reader_references(Relation table);

}  // namespace mpp

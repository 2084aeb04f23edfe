#pragma once

// Writes the rows of derived tables in the current transaction; see README.md. Each function locks
// the table against other maintenance, runs as its owner, and blocks no writer of its sources. None
// checks a privilege of the current user. All throw Error or PostgresError.

#include "postgres/server.h"

namespace mpp {

// Replaces all stored rows, and makes the table valid.
void build_derived_table(Oid object_oid);

// Applies the committed changes since the base, and replaces the base. Builds the table if its
// sources lack that history.
void advance_derived_table(Oid object_oid);

// Replaces the partial rows of each group of a view by their sum. Does nothing for a copy.
void fold_derived_table(Oid object_oid);

}  // namespace mpp

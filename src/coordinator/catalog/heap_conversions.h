#pragma once

// The rows of a distributed table that has become a heap table count as inserted by the conversion.
// A snapshot that saw other rows must not read them. Functions throw Error or PostgresError.

#include "postgres/postgres_objects.h"

struct EState;

namespace mpp {

// Called when the current transaction converts the table, if its snapshot does not see the rows
// that the conversion copies.
void note_outdated_conversion(Oid table_oid, const SnapshotData& outdated_snapshot);

// Returns whether the relation has become a heap table after `snapshot`.
bool is_converted_after(Relation relation, Snapshot snapshot);
// Throws kSerializationFailure in that case.
void check_conversion_is_visible(Relation relation, Snapshot snapshot);

// The same for each table that the started executor reads.
void check_conversions_are_visible(const EState& executor);

}  // namespace mpp

#pragma once

// Enforces the checked indexes of replicated tables. One transaction at a time writes such a table,
// so the keys that it has read from the nodes stay current. Functions throw Error or PostgresError.

#include <optional>

#include "coordinator/access/index/conflict_index.h"
#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

bool has_checked_index(Relation table);

// Waits for the table's other writers if it has a checked index, and returns whether it has.
bool lock_checked_table(Relation table);
// Returns false instead of waiting, and true otherwise.
bool try_lock_checked_table(Relation table);
// Calls lock_checked_table() for the tables in which a statement will change rows, or wait for a
// row lock other than FOR KEY SHARE. A writer that waited only after locking a row could deadlock
// with the one that it waits for.
void lock_checked_tables(const EState& executor);

// Called for each version that a command updates or deletes. Returns lock_checked_table().
bool note_removed_version(Relation table, CommandId command_id, int64_t locator);

// `row` is a new version, whose locator may be provisional. Throws if it violates the constraint.
void check_new_row(Relation table, Relation index, const IndexRow& row);

// Returns the locator of a live row that conflicts with `key`.
std::optional<int64_t> find_conflicting_row(Relation table, Relation index, const IndexRow& key);

// Throws if the table's rows violate the constraint of an index that is being built.
void validate_checked_index(Relation table, Relation index);

}  // namespace mpp

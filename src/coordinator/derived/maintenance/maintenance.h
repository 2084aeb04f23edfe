#pragma once

// Writes the rows of derived tables in the current transaction; see README.md. Each function locks
// the table against other maintenance, runs as its owner, and blocks no writer of its sources. None
// checks a privilege of the current user. All throw Error or PostgresError.

#include <optional>
#include <span>

#include "postgres/server.h"

namespace mpp {

// Replaces all stored rows, and makes the table valid.
void build_derived_table(Oid object_oid);
// The same, but leaves the old rows to drop_obsolete_storage_tables().
void fill_derived_table(Oid object_oid);

// Applies the committed changes since the base, and replaces the base. Returns the number of
// inserted and deleted rows, or nullopt without a change if the table needs a build.
std::optional<uint64_t> try_advance_derived_table(Oid object_oid);
// Advances the table, or else builds it.
void advance_derived_table(Oid object_oid);

// These keep a table usable when the partitions of its sources change. They subtract or
// add the rows that those have in the base, and keep the base. They do nothing if the table would
// still be unusable. Precondition: the isolation level is READ COMMITTED.

// Precedes the statement that removes the tables `member_oids` from the sources.
void remove_source_members(Oid object_oid, std::span<const Oid> source_oids,
                           std::span<const Oid> member_oids);
// Follows the statement that attaches tables to the source.
void add_source_members(Oid object_oid, Oid source_oid);

enum class FoldExtent : uint8_t { kAllGroups, kFragmentedRanges };

// Replaces the partial rows of each group of a view by their sum. Does nothing for a copy.
void fold_derived_table(Oid object_oid, FoldExtent extent);

}  // namespace mpp

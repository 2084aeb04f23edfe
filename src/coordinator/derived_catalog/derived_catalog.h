#pragma once

// Creates and changes derived tables, transactionally. No function checks a privilege of the
// current user. Each change is visible to the next command. All throw Error or PostgresError.

#include <string_view>

#include "coordinator/derived_catalog/derived_lookup.h"
#include "coordinator/derived_catalog/storage_table.h"

namespace mpp {

// Throws kFeatureNotSupported unless the table and all its partitions are permanent distributed
// tables without inheritance children.
void check_derived_source(Oid table_oid);
// Also requires a key that identifies the rows.
void check_copy_source(Oid table_oid);

// Both create an empty storage table and a state row that is not valid. The object must be visible
// in the catalog. Dropping it drops them and the base. Neither checks the sources.
DerivedTable create_derived_view(Oid view_oid, std::span<const Oid> source_oids,
                                 const StorageDefinition& storage);
DerivedTable create_derived_copy(Oid index_oid);

// Excludes other maintenance and a drop until the transaction ends, but no reader or writer. Takes
// AccessShareLock on the sources and their partitions, and ShareUpdateExclusiveLock on the object,
// without holding one while it waits for another. Returns the latest state, or nullopt if there is
// none. Does not set the transaction's snapshot.
std::optional<DerivedTable> lock_derived_table(Oid object_oid);

// Returns whether drop_obsolete_storage_tables() has work. Takes no lock on the object.
bool has_obsolete_storage_table(Oid object_oid);

// The following functions call lock_derived_table(), and throw if it finds nothing.

// Starts a build. Returns the state, which is not valid and has a new, empty storage table. The
// columns of a copy may be new. The old storage table stays, for the transactions that read it.
DerivedTable reset_derived_table(Oid object_oid);
// Gives a view a new, empty storage table, which the caller must fill with the rows of the old one.
// The base stays. A build always begins with a storage table that is not replicated.
DerivedTable replace_view_storage(Oid view_oid, bool is_replicated);
// Drops the storage tables of earlier builds that no other transaction has locked.
void drop_obsolete_storage_tables(Oid object_oid);

// Makes the table valid, with `snapshot` as its base and the sources' current members, and clears
// last_error. The base sees NO write of the current transaction, so the stored rows must not
// contain those. `snapshot` must be active or registered. Throws kSerializationFailure if it does
// not see the previous base.
void record_derived_base(Oid object_oid, Snapshot snapshot);

// Releases the base, and stores `reason` as last_error. Only a build makes the table valid again.
void invalidate_derived_table(Oid object_oid, std::string_view reason);
// Only sets last_error.
void record_derived_error(Oid object_oid, std::string_view message);

// Removes the state row and the base, if any, of a derived table that PostgreSQL is about to drop.
void release_derived_table(Oid object_oid);

}  // namespace mpp

#pragma once

// Remembers the storages whose table is gone, or may go, before the data nodes have committed their
// removal. Functions throw Error or PostgresError.

#include <vector>

#include "postgres/server.h"
#include "storage/schema.h"

namespace mpp {

// DROP DATABASE removes the files that name the storages before it commits, and can fail in
// between. Stores `storage_ids` outside the database, and returns them with those of earlier
// attempts and of the database's temporary tables.
std::vector<StorageId> record_database_storages(Oid database_oid,
                                                std::vector<StorageId> storage_ids);

// Adds the storage of an orphaned temporary table to a list of its schema, transactionally.
void defer_temporary_storage(Oid schema_oid, StorageId storage_id);
// Returns that list, and empties it.
std::vector<StorageId> take_deferred_storages(Oid schema_oid);

}  // namespace mpp

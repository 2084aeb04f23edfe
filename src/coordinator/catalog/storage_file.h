#pragma once

// On the coordinator, the file of a distributed table has one page, which holds its storage id.
// PostgreSQL replaces that file at each TRUNCATE or rewrite and restores it at a rollback, so the
// id always matches the catalog. All functions throw Error or PostgresError.

#include <optional>
#include <set>
#include <vector>

#include "postgres/server.h"
#include "storage/storage_id.h"

extern "C" {
#include "utils/rel.h"
}

namespace mpp {

// The provider of the schema's label that holds the storage id of a temporary table starts with
// this.
inline constexpr char kTemporaryStorageProvider[] = "mpp_storage_";

// Returns an id that no storage has had that was committed or that a data node has seen.
StorageId allocate_storage_id();

void create_storage_file(Relation relation, const RelFileLocator& locator, char persistence,
                         StorageId storage_id);
// Called when the relation's current file is dropped or replaced.
void release_storage_file(Relation relation);
// Not transactional. Precondition: the file was created in the current subtransaction.
void overwrite_storage_file(Relation relation, StorageId storage_id);
// Returns nullopt if the file is damaged.
std::optional<StorageId> find_storage_id(Relation relation);
// Throws kDataCorrupted instead, as an Error that needs no rollback.
StorageId read_storage_id(Relation relation);

// A term of TableSchema::design_version. A rollback does not undo its increase.
uint32_t read_order_version(Relation relation);
void advance_order_version(Relation relation);

// Reads the files of a database to which this session need not be connected.
std::vector<StorageId> list_database_storages(Oid database_oid);
// The same for all databases. The result may lack a file that is being moved.
std::set<StorageId> list_cluster_storages();

}  // namespace mpp

#pragma once

// The table mpp.retired_storages, which describes the dropped, truncated and rewritten storages
// that the data nodes keep for past snapshots. Functions throw Error or PostgresError.

#include <optional>
#include <string_view>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/time_travel/table_definition.h"

namespace mpp {

struct RetiredStorage {
  Oid table_oid = InvalidOid;
  StorageId storage_id = 0;
  Gxid dropper_gxid = kInvalidGxid;
  // As it was before the dropper's first command.
  TableDefinition definition;
  // Of a dropped table: its owner at the drop.
  Oid last_owner_oid = InvalidOid;
};

// Returns false in a database whose extension is missing or not updated.
bool has_retired_storage_table();

// Records the storage that the transaction is dropping, if a named or automatic snapshot may read
// it. The caller must then retire it on the data nodes. Returns false if nothing was recorded.
bool try_record_retired_storage(Oid table_oid, StorageId storage_id);

// Records the last name and owner of a relation that is being dropped, if it has retired storages.
// Called after its own storage has been dropped.
void record_table_drop(Oid relation_oid);

// Returns the storage that a table had in `past`.
std::optional<RetiredStorage> find_retired_storage(Oid table_oid, const DistributedSnapshot& past);
// Returns those of the tables that were dropped with this name, earliest first. The tables that had
// the name only when they retired that storage follow.
std::vector<RetiredStorage> list_retired_storages(std::string_view schema_name,
                                                  std::string_view table_name,
                                                  const DistributedSnapshot& past);

// Describes `storage` with the current columns of its table, and without keys and distribution.
// Throws unless its values can be read as those columns.
TableDescriptor describe_retired_storage(Relation table, const RetiredStorage& storage,
                                         const RetainedSnapshot& past,
                                         std::string_view snapshot_name);

[[noreturn]] void throw_unavailable_rows(std::string_view table_name,
                                         std::string_view snapshot_name, std::string detail);

// Deletes the records that no retained snapshot can use. Waits for no other transaction.
void delete_expired_storage_records();

}  // namespace mpp

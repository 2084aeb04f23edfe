#pragma once

// The table mpp.retired_storages, which describes the dropped, truncated and rewritten storages
// that the data nodes keep for past snapshots. Functions throw Error or PostgresError.

#include <optional>
#include <string_view>

#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/history/table_definition.h"

namespace mpp {

struct RetiredStorage {
  Oid table_oid = InvalidOid;
  StorageId storage_id = 0;
  Gxid dropper_gxid = kInvalidGxid;
  // As it was before the dropper's first command.
  TableDefinition definition;
};

// Returns false in a database whose extension is missing or not updated.
bool has_retired_storage_table();

// Records the storage that the transaction is dropping, if a named or automatic snapshot may read
// it. The caller must then retire it on the data nodes. Returns false if nothing was recorded.
bool try_record_retired_storage(Oid table_oid, StorageId storage_id);

// These return the storage that a table had in `past`. The name is that of the table at its drop.
std::optional<RetiredStorage> find_retired_storage(Oid table_oid, const DistributedSnapshot& past);
std::optional<RetiredStorage> find_retired_storage(std::string_view schema_name,
                                                   std::string_view table_name,
                                                   const DistributedSnapshot& past);

// Describes `storage` with the current columns of its table, and without keys and distribution.
// Throws unless its values can be read as those columns.
TableDescriptor describe_retired_storage(Relation table, const RetiredStorage& storage,
                                         const DistributedSnapshot& past,
                                         std::string_view snapshot_name);

[[noreturn]] void throw_unavailable_rows(std::string_view table_name,
                                         std::string_view snapshot_name, std::string detail);

// Deletes the records that no retained snapshot can use. Waits for no other transaction.
void delete_expired_storage_records();

}  // namespace mpp

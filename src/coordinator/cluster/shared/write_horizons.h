#pragma once

// The write horizon of a storage is a gxid above those of all transactions that have inserted or
// deleted its rows. It may be too high: storages share entries, aborted writes count, and after a
// start or a promotion every earlier transaction counts as a writer of all storages.
// Precondition of all functions but the last: recovery has ended.

#include <set>

#include "storage/schema.h"
#include "transaction/snapshot.h"

namespace mpp {

// Must precede each request that writes rows of the storage, except in the storage's creator.
void record_storage_write(StorageId storage_id, Gxid gxid);

// Returns the storages that this process has recorded for `gxid`, its current transaction.
const std::set<StorageId>& list_written_storages(Gxid gxid);

Gxid get_write_horizon(StorageId storage_id);

// If this returns false, every snapshot that the caller already has and that is at or after `base`
// sees the same rows in the storage as `base`, apart from the session's buffered writes.
bool may_be_written_since(StorageId storage_id, const DistributedSnapshot& base);

// Called from _PG_init.
void initialize_write_horizons();

}  // namespace mpp

#pragma once

#include "engine/write_protocol.h"
#include "storage/table/node_store.h"

namespace mpp {

// These functions serve the requests. They take the store's lock, may read segments, and throw
// Error.
RowVersionsReply acquire_row_locks(NodeStore& store, const AcquireRowLocks& request);
RowVersionsReply lock_row_by_key(NodeStore& store, const LockRowByKey& request);
RowVersionsReply read_row_versions(NodeStore& store, const ReadRowVersions& request);

}  // namespace mpp

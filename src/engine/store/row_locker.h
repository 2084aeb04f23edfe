#pragma once

#include "engine/write_protocol.h"
#include "storage/table/node_store.h"

namespace mpp {

// Serves the request. Takes the store's lock, and may read segments. Throws Error.
AcquireRowLocksReply acquire_row_locks(NodeStore& store, const AcquireRowLocks& request);

}  // namespace mpp

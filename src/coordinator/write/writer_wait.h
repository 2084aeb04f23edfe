#pragma once

#include "common/types.h"
#include "transaction/snapshot.h"

namespace mpp {

// Returns when the transaction has ended or may have rolled back to a savepoint, so that a request
// which it blocked on the node should be sent again. Throws Error or PostgresError.
void wait_for_writer(Gxid gxid, NodeIndex node_index);

}  // namespace mpp

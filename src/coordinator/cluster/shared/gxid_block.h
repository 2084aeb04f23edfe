#pragma once

// Transaction ids form blocks of a few hundred, and the end of recovery skips the rest of the
// current block. Once one id of a block is durable, no id of it is assigned twice, so a transaction
// need not flush its own id before its first write.

#include "transaction/snapshot.h"

namespace mpp {

// Returns the first id after the block of `gxid`.
Gxid get_gxid_block_end(Gxid gxid);

// Called from _PG_init.
void register_gxid_block_skip();

}  // namespace mpp

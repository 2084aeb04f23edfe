#pragma once

#include <vector>

#include "engine/commit_protocol.h"

namespace mpp {

// Called from _PG_init on a data node. Registers the WAL resource manager, shared memory and the
// background workers. Reports errors with ereport.
void initialize_data_node();

// Asks the engine, from any session of a data node. Throws Error if it does not answer in time.
std::vector<UndecidedTransaction> get_local_undecided_transactions();

}  // namespace mpp

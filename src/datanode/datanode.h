#pragma once

namespace mpp {

// Called from _PG_init on a data node. Registers the WAL resource manager, shared memory and the
// background workers. Reports errors with ereport.
void initialize_data_node();

}  // namespace mpp

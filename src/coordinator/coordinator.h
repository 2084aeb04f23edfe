#pragma once

namespace mpp {

// Called from _PG_init on the coordinator, in this order. Each defines its settings and installs
// its hooks, shared memory and background workers. They report errors with ereport.
void initialize_cluster();
void initialize_statements();

// The part of initialize_cluster() that a coordinator's directory also needs with mpp.role=none.
void track_server_starts();

}  // namespace mpp

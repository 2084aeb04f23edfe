#pragma once

// The stored role and election records of this server.

#include "transaction/failover/coordinator_failover.h"

namespace mpp {

// Called from _PG_init on a server with a partner. From then on, the stored role decides whether
// commits wait for the standby.
void initialize_succession_state();
// For a server without a partner. Throws Error if its stored state has an attached standby.
void check_no_standby_is_required();

// Throws Error if the stored state belongs to another server.
CoordinatorState read_succession_state(bool is_in_recovery);
// As read_succession_state(), and makes the result durable.
CoordinatorState load_succession_state();

bool must_commits_wait(CoordinatorRole role);
bool has_standby_signal();

}  // namespace mpp

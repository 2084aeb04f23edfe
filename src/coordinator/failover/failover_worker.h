#pragma once

namespace mpp {

// Called from _PG_init, after all other hooks are installed. Defines the settings, and registers
// the worker if the server has a partner.
void initialize_coordinator_failover();

}  // namespace mpp

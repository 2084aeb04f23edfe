#pragma once

namespace mpp {

// Called from _PG_init. Defines the settings and the shared memory of derived tables, and registers
// the process that starts their maintenance workers.
void initialize_derived_maintenance();

}  // namespace mpp

#pragma once

#include "planner/broadcast_history.h"

namespace mpp {

// The one history of all sessions. It is empty after the coordinator starts.
BroadcastHistory& get_broadcast_history();

// Called once, from _PG_init.
void initialize_broadcast_history();

}  // namespace mpp

#pragma once

// Holds back every row, row count, notice and error of a statement until the standby has confirmed
// that this server is still the coordinator. The check is in the function that writes protocol
// messages to the client, so no execution path can bypass it.

namespace mpp {

// Called from _PG_init, after all other hooks, because some of those do not call their successors.
void install_result_gate();

}  // namespace mpp

#pragma once

// A standby that reconnects receives its current WAL segment again from the start. A coordinator
// with an old disk would thus overwrite commits that only the standby has. After each start, the
// coordinator therefore holds back the standby's stream until it has compared their WAL positions.

#include "transaction/succession/succession.h"

namespace mpp {

// Called from _PG_init.
void initialize_stream_gate();

// For the succession worker of a server that is not in recovery, in every tick. Returns false if
// `partner` is the standby, and has WAL that this server did not have when it started.
bool check_standby_position(const std::optional<PartnerStatus>& partner);

}  // namespace mpp

#pragma once

namespace mpp {

// Called from _PG_init. Registers the background worker that owns the connections to the data
// nodes.
void register_dispatcher();

}  // namespace mpp

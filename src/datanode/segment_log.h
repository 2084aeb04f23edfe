#pragma once

// Replays the WAL records in which format version 1 carried segment files to mirrors. A node that
// is upgraded after a crash may still have some.

namespace mpp {

// Called from _PG_init.
void register_segment_resource_manager();

}  // namespace mpp

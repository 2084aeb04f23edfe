#pragma once

namespace mpp {

// Keeps the host's planner from reading a distributed table by index, by ctid or in a parallel
// worker.
void install_planner_hooks();

}  // namespace mpp

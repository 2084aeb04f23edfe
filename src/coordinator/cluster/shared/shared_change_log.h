#pragma once

// The coordinator's change log, in shared memory. A restart or a promotion begins an empty one.

#include "engine/change_log/change_log.h"

namespace mpp {

// Returns null if mpp.change_log_size is 0, or if a server may run a release without the log.
// Throws Error or PostgresError, as get_cluster_version().
ChangeLog* find_change_log();
// Returns mpp.enable_change_log, which applies only to reading the log.
bool is_change_log_enabled();
// Returns mpp.view_grouping_node_count.
uint32_t get_view_grouping_node_count();

// Called from _PG_init.
void initialize_change_log();

}  // namespace mpp

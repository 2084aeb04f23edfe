#pragma once

#include "mppctl/server.h"

namespace mppctl {

// Returns the running standby among `servers` if it needs WAL that its coordinator has removed, as
// after a start with an old disk. Returns nullopt if either of them does not answer, or a
// data node is not up.
std::optional<Server> find_standby_with_wal_gap(const ClusterConfig& config,
                                                const std::vector<Server>& servers,
                                                Clock::time_point deadline);

}  // namespace mppctl

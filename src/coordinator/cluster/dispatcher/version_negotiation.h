#pragma once

#include <cstdint>

namespace mpp {

// Returns the highest cluster version that this server, its standby and all data nodes support, or
// 0 while one of them is unreachable. A standby that the operator has detached does not count.
uint32_t find_common_cluster_version();

}  // namespace mpp

#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "common/shard_map.h"

namespace mpp {

// Returns the highest cluster version that this server, its standby and all data nodes support, or
// 0 while one of them is unreachable. A standby that the operator has detached does not count, nor
// does an unreachable node for which `may_ignore_node` returns true.
uint32_t find_common_cluster_version(absl::FunctionRef<bool(NodeIndex)> may_ignore_node);
// As find_common_cluster_version(), but ignores all unreachable data nodes.
uint32_t find_running_cluster_version();

}  // namespace mpp

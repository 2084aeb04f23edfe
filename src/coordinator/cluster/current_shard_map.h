#pragma once

#include <memory>

#include "common/shard_map.h"

namespace mpp {

// Returns the newest published shard map. A reader calls this after it has taken its snapshot. For
// sessions and for all threads of the dispatcher.
std::shared_ptr<const ShardMap> get_shard_map();

}  // namespace mpp

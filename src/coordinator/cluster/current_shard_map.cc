#include "coordinator/cluster/current_shard_map.h"

#include "host/settings.h"

namespace mpp {

std::shared_ptr<const ShardMap> get_shard_map() {
  constexpr size_t kShardsPerNode = 4;
  static const auto map = std::make_shared<const ShardMap>(
      make_initial_shard_map(get_data_nodes().size(), kShardsPerNode));
  return map;
}

}  // namespace mpp

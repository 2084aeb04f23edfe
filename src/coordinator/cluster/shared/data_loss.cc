#include "coordinator/cluster/shared/data_loss.h"

#include "coordinator/cluster/shared/current_shard_map.h"

namespace mpp {

bool precedes_data_loss(const DistributedSnapshot& snapshot) {
  const Gxid fence_gxid = get_shard_map()->fence_gxid;
  return fence_gxid != kInvalidGxid && !snapshot.is_finished(fence_gxid);
}

}  // namespace mpp

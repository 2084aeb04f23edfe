#include "coordinator/cluster/shared/version_negotiation.h"

#include <algorithm>

#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/standby.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

namespace mpp {

uint32_t find_common_cluster_version(absl::FunctionRef<bool(NodeIndex)> may_ignore_node) {
  uint32_t version = get_supported_versions().max;
  if (is_standby_configured())
    version = std::min(version, get_control_state().standby_max_version.load());
  for (NodeIndex index = 0; index < get_cluster_nodes().size(); ++index) {
    const NodeStatus& status = get_node_status(index);
    if (status.get_state() == NodeState::kUp) {
      version = std::min(version, status.max_cluster_version.load());
    } else if (!may_ignore_node(index)) {
      return 0;
    }
  }
  return version;
}

uint32_t find_running_cluster_version() {
  return find_common_cluster_version([](NodeIndex) { return true; });
}

}  // namespace mpp

extern "C" {

PG_FUNCTION_INFO_V1(mpp_get_cluster_version);
Datum mpp_get_cluster_version(FunctionCallInfo /*fcinfo*/) {
  return mpp::call_cpp([] { return UInt32GetDatum(mpp::get_cluster_version()); });
}
}

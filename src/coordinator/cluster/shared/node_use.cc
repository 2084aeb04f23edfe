#include "coordinator/cluster/shared/node_use.h"

#include <algorithm>

#include "coordinator/cluster/shared/control_state.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "storage/ipc.h"
}

namespace mpp {
namespace {

// By node index, this process's objects.
std::array<uint32_t, kMaxNodeCount> use_counts;

// A FATAL error ends the process without the destructors of the objects on its stack.
void end_all_uses(int /*code*/, Datum /*argument*/) {
  for (size_t index = 0; index < use_counts.size(); ++index) {
    if (std::exchange(use_counts[index], 0) > 0) --get_control_state().node_user_counts[index];
  }
}

}  // namespace

NodeUse::NodeUse(std::span<const NodeIndex> node_indexes)
    : node_indexes_(node_indexes.begin(), node_indexes.end()) {
  ControlState& state = get_control_state();
  static bool has_exit_handler = false;
  if (!std::exchange(has_exit_handler, true)) call_postgres([] { on_shmem_exit(end_all_uses, 0); });
  for (const NodeIndex index : node_indexes_) {
    if (use_counts[index]++ == 0) ++state.node_user_counts[index];
  }
}

NodeUse::~NodeUse() {
  for (const NodeIndex index : node_indexes_) {
    if (use_counts[index] > 0 && --use_counts[index] == 0)
      --get_control_state().node_user_counts[index];
  }
}

bool has_listed_replica(const ShardMap& map, NodeIndex node_index) {
  const auto is_listed = [&](const Shard& shard) {
    return shard.find_replica(node_index) != nullptr;
  };
  return is_listed(map.replicated_shard) || std::ranges::any_of(map.shards, is_listed);
}

bool is_node_used_by_session(NodeIndex node_index) {
  return get_control_state().node_user_counts[node_index] > 0;
}

}  // namespace mpp

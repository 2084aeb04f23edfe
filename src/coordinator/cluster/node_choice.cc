#include "coordinator/cluster/node_choice.h"

#include <algorithm>
#include <random>

#include "coordinator/cluster/node_client.h"
#include "coordinator/cluster/shared_state.h"

namespace mpp {
namespace {

// Keeps a saturated node eligible, so that equally saturated nodes share the work.
constexpr double kMinIdleFraction = 0.02;

}  // namespace

NodeIndex choose_available_node() {
  static uint32_t counter = generate_random_id();
  const uint32_t node_count = get_node_count();
  for (uint32_t attempt = 0; attempt < node_count; ++attempt) {
    if (get_node_status(++counter % node_count).get_state() == NodeState::kUp) break;
  }
  return counter % node_count;
}

// The load is seconds old when a queued query starts, so a deterministic choice would send all
// queries to the same nodes. The first arrivals of a race are a weighted sample.
std::vector<NodeIndex> choose_idle_nodes(uint32_t count) {
  static std::minstd_rand generator(generate_random_id());
  std::vector<std::pair<double, NodeIndex>> arrivals;
  for (NodeIndex index = 0; index < get_node_count(); ++index) {
    const double idle_fraction = kMinIdleFraction + get_node_status(index).idle_fraction;
    arrivals.emplace_back(std::exponential_distribution(idle_fraction * idle_fraction)(generator),
                          index);
  }
  std::ranges::sort(arrivals);
  std::vector<NodeIndex> node_indexes;
  for (uint32_t index = 0; index < count; ++index) node_indexes.push_back(arrivals[index].second);
  std::ranges::sort(node_indexes);
  return node_indexes;
}

}  // namespace mpp

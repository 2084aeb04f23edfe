#include "engine/control/witness_choice.h"

#include <algorithm>

#include "transaction/quorum.h"

namespace mpp {

std::set<NodeIndex> choose_witnesses(std::span<const ClusterNode> nodes,
                                     std::set<NodeIndex> candidates) {
  std::erase_if(candidates, [&](NodeIndex index) { return nodes[index].is_drained; });
  if (candidates.size() < kWitnessCount) return {};
  std::set<NodeIndex> witnesses;
  std::multiset<std::string_view> zones;
  std::multiset<std::string_view> hosts;
  while (witnesses.size() < kWitnessCount) {
    const NodeIndex best_index = std::ranges::min(candidates, {}, [&](NodeIndex index) {
      return std::pair(zones.count(nodes[index].zone), hosts.count(nodes[index].host));
    });
    witnesses.insert(candidates.extract(best_index));
    if (!nodes[best_index].zone.empty()) zones.insert(nodes[best_index].zone);
    hosts.insert(nodes[best_index].host);
  }
  return witnesses;
}

}  // namespace mpp

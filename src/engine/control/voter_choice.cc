#include "engine/control/voter_choice.h"

#include <algorithm>
#include <set>

namespace mpp {

VoterSet choose_voters(std::span<const ClusterNode> nodes, const VoterSet& voters,
                       const VoterSet& candidates, size_t max_count) {
  std::set<NodeIndex> chosen_nodes;
  std::multiset<std::string_view> zones;
  std::multiset<std::string_view> hosts;
  const auto count_neighbors = [&](NodeIndex index) {
    return std::pair(zones.count(nodes[index].zone), hosts.count(nodes[index].host));
  };
  for (VoterSet options : {voters, candidates}) {
    std::erase_if(options, [&](NodeIndex index) {
      return index >= nodes.size() || nodes[index].is_drained || chosen_nodes.contains(index);
    });
    if (max_count >= nodes.size()) {
      chosen_nodes.insert(options.begin(), options.end());
      continue;
    }
    while (chosen_nodes.size() < max_count && !options.empty()) {
      const NodeIndex index = std::ranges::min(options, {}, count_neighbors);
      std::erase(options, index);
      chosen_nodes.insert(index);
      if (!nodes[index].zone.empty()) zones.insert(nodes[index].zone);
      hosts.insert(nodes[index].host);
    }
  }
  return {chosen_nodes.begin(), chosen_nodes.end()};
}

}  // namespace mpp

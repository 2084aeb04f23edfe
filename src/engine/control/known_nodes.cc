#include "engine/control/known_nodes.h"

#include <algorithm>
#include <array>
#include <iterator>
#include <ranges>

namespace mpp {

std::vector<ClusterNode> list_known_nodes(const std::vector<ClusterNode>& layout_nodes,
                                          const std::vector<ClusterNode>& configured_nodes) {
  std::vector<ClusterNode> nodes = layout_nodes;
  std::ranges::copy(configured_nodes | std::views::drop(nodes.size()), std::back_inserter(nodes));
  return nodes;
}

std::set<NodeIndex> select_optional_nodes(const ClusterLayout& layout,
                                          const std::vector<ClusterNode>& configured_nodes,
                                          uint64_t resize_map_version) {
  // That resize may have given replicas to any node.
  if (layout.map.version < resize_map_version) return {};
  std::vector<ClusterNode> known_nodes = list_known_nodes(layout.nodes, configured_nodes);
  for (ClusterNode& node : known_nodes | std::views::take(layout.nodes.size())) node.zone.clear();
  // The configuration may have the list from before a shrink, or that of a failed growth. A growth
  // to a second host gives the first nodes their zones only if it succeeds. The empty list stands
  // for those that an edit has discarded.
  const bool is_configuration_replaced = std::ranges::any_of(
      std::array{configured_nodes, known_nodes, std::vector<ClusterNode>()},
      [&](const std::vector<ClusterNode>& list) {
        return std::ranges::count(layout.replaced_node_list_hashes, hash_node_list(list)) > 0;
      });
  std::set<NodeIndex> nodes;
  for (NodeIndex index = 0; index < known_nodes.size(); ++index) {
    if (index < layout.nodes.size() ? layout.nodes[index].is_drained : is_configuration_replaced)
      nodes.insert(index);
  }
  return nodes;
}

}  // namespace mpp

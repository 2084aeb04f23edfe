#include "coordinator/cluster/shared/optional_nodes.h"

#include <filesystem>
#include <fstream>
#include <ranges>

#include "common/restore_marker.h"
#include "postgres/settings.h"

namespace mpp {

std::set<NodeIndex> list_optional_nodes(const ClusterLayout& layout,
                                        const std::set<NodeIndex>& running_drained_nodes) {
  std::ifstream file(kResizeMapVersionFileName);
  uint64_t map_version = 0;
  // A damaged file counts as a later resize.
  if (file && !(file >> map_version)) map_version = UINT64_MAX;
  std::set<NodeIndex> nodes = select_optional_nodes(layout, get_configured_nodes(), map_version);
  // A resize that the disk lacks may have put such a node into use again.
  for (const NodeIndex index : std::views::keys(read_required_nodes())) nodes.erase(index);
  for (const NodeIndex index : running_drained_nodes) {
    if (index < layout.nodes.size()) nodes.erase(index);
  }
  return nodes;
}

std::map<NodeIndex, ClusterNode> read_required_nodes() {
  std::map<NodeIndex, ClusterNode> nodes;
  std::ifstream file(kRequiredNodesFileName);
  NodeIndex index = 0;
  for (ClusterNode node; file >> index >> node.host >> node.port;) nodes[index] = node;
  return nodes;
}

void discard_required_nodes(const std::vector<ClusterNode>& layout_nodes) {
  std::map<NodeIndex, ClusterNode> nodes = read_required_nodes();
  const auto is_in_use = [&](const auto& entry) {
    return entry.first < layout_nodes.size() && !layout_nodes[entry.first].is_drained;
  };
  if (std::erase_if(nodes, is_in_use) == 0) return;
  const std::string temporary_path = std::string(kRequiredNodesFileName) + ".new";
  std::ofstream file(temporary_path);
  for (const auto& [index, node] : nodes)
    file << index << ' ' << node.host << ' ' << node.port << '\n';
  file.close();
  // After a failure, more nodes stay required.
  std::error_code ignored;
  if (file) std::filesystem::rename(temporary_path, kRequiredNodesFileName, ignored);
}

}  // namespace mpp

#include "coordinator/cluster/shared/optional_nodes.h"

#include <fstream>

#include "common/restore_marker.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "postgres/settings.h"

namespace mpp {

std::set<NodeIndex> list_optional_nodes(const ClusterLayout& layout) {
  std::ifstream file(kResizeMapVersionFileName);
  uint64_t map_version = 0;
  // A damaged file counts as a later resize.
  if (file && !(file >> map_version)) map_version = UINT64_MAX;
  std::set<NodeIndex> nodes = select_optional_nodes(layout, get_configured_nodes(), map_version);
  // The file dates from the start, and a confirmed disk has every resize since.
  if (get_history_state() == HistoryState::kConfirmed) return nodes;
  // A resize that the disk lacks may have put such a node into use again.
  std::ifstream required_nodes(kRequiredNodesFileName);
  for (NodeIndex index = 0; required_nodes >> index;) nodes.erase(index);
  return nodes;
}

}  // namespace mpp

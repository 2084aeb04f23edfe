#include "engine/control/cluster_layout.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "common/serialization.h"
#include "engine/control/shard_allocation.h"

namespace mpp {
namespace {

using Version2Format = PositionalFormat<FirstFields<ClusterLayout, 7>, FirstFields<ShardMap, 3>,
                                        FirstFields<Shard, 4>, FirstFields<ClusterNode, 5>>;

}  // namespace

ClusterLayout decode_layout(uint32_t format_version, std::string_view bytes) {
  if (format_version == 2)
    return deserialize<ClusterLayout>(bytes, sqlstate::kDataCorrupted, Version2Format());
  if (format_version != kLayoutFormatVersion) {
    throw_error(
        sqlstate::kDataCorrupted,
        "the cluster layout has format version {}, but this build reads only versions 2 to {}",
        format_version, kLayoutFormatVersion);
  }
  return deserialize<ClusterLayout>(bytes, sqlstate::kDataCorrupted);
}

uint64_t hash_node_list(std::vector<ClusterNode> nodes) {
  for (ClusterNode& node : nodes) node.is_drained = false;
  const std::string bytes = serialize(nodes, Version2Format());
  return XXH3_64bits(bytes.data(), bytes.size());
}

bool may_have_had_more_nodes(const ClusterLayout& layout) {
  std::vector<uint64_t> hashes = layout.replaced_node_list_hashes;
  // Releases up to 0.2.1 discarded the hashes after an edit, but shards are never merged.
  if (hashes.empty()) return layout.map.shards.size() > kShardsPerNode * layout.nodes.size();
  // A resize adds and removes nodes only at the end.
  for (std::vector<ClusterNode> nodes = layout.nodes; !nodes.empty() && !hashes.empty();
       nodes.pop_back())
    std::erase(hashes, hash_node_list(nodes));
  return !hashes.empty();
}

void apply_configured_nodes(const std::vector<ClusterNode>& nodes, ClusterLayout& layout) {
  if (layout.nodes.empty()) layout.nodes = nodes;
  if (std::ranges::count(layout.replaced_node_list_hashes, hash_node_list(nodes)) > 0) return;
  const bool may_have_shrunk = may_have_had_more_nodes(layout);
  const uint64_t old_hash = hash_node_list(layout.nodes);
  for (size_t index = 0; index < std::min(nodes.size(), layout.nodes.size()); ++index) {
    const bool is_drained = layout.nodes[index].is_drained;
    layout.nodes[index] = nodes[index];
    layout.nodes[index].is_drained = is_drained;
  }
  // The configuration has been edited since those lists, so one of them can only recur on purpose.
  if (hash_node_list(layout.nodes) == old_hash) return;
  layout.replaced_node_list_hashes.clear();
  // No configuration has the empty list, whose hash preserves may_have_had_more_nodes().
  if (may_have_shrunk) layout.replaced_node_list_hashes.push_back(hash_node_list({}));
}

void apply_edited_nodes(const std::vector<ClusterNode>& nodes, ClusterLayout& layout) {
  std::vector<uint64_t> hashes = std::exchange(layout.replaced_node_list_hashes, {});
  hashes.push_back(hash_node_list(layout.nodes));
  apply_configured_nodes(nodes, layout);
  std::erase(hashes, hash_node_list(layout.nodes));
  layout.replaced_node_list_hashes = std::move(hashes);
}

}  // namespace mpp

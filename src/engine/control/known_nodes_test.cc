#include "engine/control/known_nodes.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <utility>

namespace mpp {
namespace {

constexpr size_t kMaxConfiguredNodeCount = 5;

// The state after one run of `mppctl resize`.
struct Resize {
  ClusterLayout layout;
  std::vector<ClusterNode> configured_nodes;
  bool has_failed = false;
};

// As the ShardController does.
void replace_nodes(const std::vector<ClusterNode>& nodes, ClusterLayout& layout) {
  if (nodes == layout.nodes) return;
  ++layout.map.version;
  layout.replaced_node_list_hashes.push_back(hash_node_list(std::exchange(layout.nodes, nodes)));
  std::erase(layout.replaced_node_list_hashes, hash_node_list(nodes));
}

std::vector<Resize> simulate_resizes(std::mt19937& random) {
  std::vector<Resize> history;
  ClusterLayout layout{.nodes = {{.name = "data0"}}};
  for (int step = 0; step < 8; ++step) {
    std::vector<ClusterNode> nodes(1 + random() % kMaxConfiguredNodeCount);
    for (size_t index = 0; index < nodes.size(); ++index)
      nodes[index].name = fmt::format("data{}", index);
    const std::vector<ClusterNode> configured_nodes = nodes;
    for (size_t index = 1; index < nodes.size(); ++index)
      nodes[index].is_drained = random() % 3 == 0;
    const std::vector<ClusterNode> previous_nodes = layout.nodes;
    replace_nodes(list_known_nodes(previous_nodes, configured_nodes), layout);
    const bool has_failed = nodes.size() > previous_nodes.size() && random() % 3 == 0;
    replace_nodes(has_failed ? previous_nodes : nodes, layout);
    history.push_back({layout, configured_nodes, has_failed});
  }
  return history;
}

bool is_active(const ClusterLayout& layout, NodeIndex index) {
  return index < layout.nodes.size() && !layout.nodes[index].is_drained;
}

TEST(KnownNodesSimulationTest, CurrentDiskAwaitsOnlyItsActiveNodesWithAnyEarlierConfiguration) {
  for (uint32_t seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    const std::vector<Resize> history = simulate_resizes(random);
    const ClusterLayout& layout = history.back().layout;
    for (const Resize& resize : history) {
      const std::set<NodeIndex> optional_nodes =
          select_optional_nodes(layout, resize.configured_nodes, resize.layout.map.version);
      const size_t node_count = list_known_nodes(layout.nodes, resize.configured_nodes).size();
      for (NodeIndex index = 0; index < node_count; ++index)
        ASSERT_NE(optional_nodes.contains(index), is_active(layout, index)) << "seed " << seed;
    }
  }
}

// A machine without a record of the resize awaits at least the nodes of a list that is new.
TEST(KnownNodesSimulationTest, OldDiskAwaitsTheNodesOfALaterResize) {
  for (uint32_t seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    const std::vector<Resize> history = simulate_resizes(random);
    const Resize& last = history.back();
    size_t max_node_count = 0;
    for (const Resize& old : history) {
      max_node_count = std::max(max_node_count, old.configured_nodes.size());
      for (NodeIndex index = 0; !last.has_failed && index < kMaxConfiguredNodeCount; ++index) {
        if (!is_active(last.layout, index)) continue;
        for (const uint64_t version : {uint64_t{last.layout.map.version}, uint64_t{0}}) {
          if (version == 0 && index < max_node_count) continue;
          ASSERT_FALSE(
              select_optional_nodes(old.layout, last.configured_nodes, version).contains(index))
              << "seed " << seed;
        }
      }
    }
  }
}

}  // namespace
}  // namespace mpp

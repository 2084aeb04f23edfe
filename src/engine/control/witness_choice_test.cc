#include "engine/control/witness_choice.h"

#include <gmock/gmock.h>

namespace mpp {
namespace {

using testing::ElementsAre;

TEST(WitnessChoiceTest, SpreadsOverZonesAndHostsAndSkipsDrainedNodes) {
  std::vector<ClusterNode> nodes(12);
  const std::set<NodeIndex> candidates = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
  EXPECT_THAT(choose_witnesses(nodes, candidates), ElementsAre(0, 1, 2, 3, 4));
  for (const NodeIndex index : candidates) nodes[index].host = std::to_string(index / 2);
  EXPECT_THAT(choose_witnesses(nodes, candidates), ElementsAre(0, 2, 4, 6, 8));
  for (const NodeIndex index : candidates) nodes[index].zone = std::to_string(index / 8);
  EXPECT_THAT(choose_witnesses(nodes, candidates), ElementsAre(0, 2, 4, 8, 10));
  nodes[0].is_drained = true;
  EXPECT_THAT(choose_witnesses(nodes, candidates), ElementsAre(1, 2, 4, 8, 10));
  EXPECT_THAT(choose_witnesses(nodes, {0, 1, 2, 3, 4}), ElementsAre());
}

}  // namespace
}  // namespace mpp

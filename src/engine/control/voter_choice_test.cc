#include "engine/control/voter_choice.h"

#include <gmock/gmock.h>

namespace mpp {
namespace {

using testing::ElementsAre;

const VoterSet kAllNodes = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};

TEST(VoterChoiceTest, SpreadsOverZonesAndHostsAndSkipsDrainedNodes) {
  std::vector<ClusterNode> nodes(12);
  EXPECT_THAT(choose_voters(nodes, {}, kAllNodes, 5), ElementsAre(0, 1, 2, 3, 4));
  for (const NodeIndex index : kAllNodes) nodes[index].host = std::to_string(index / 2);
  EXPECT_THAT(choose_voters(nodes, {}, kAllNodes, 5), ElementsAre(0, 2, 4, 6, 8));
  for (const NodeIndex index : kAllNodes) nodes[index].zone = std::to_string(index / 8);
  EXPECT_THAT(choose_voters(nodes, {}, kAllNodes, 5), ElementsAre(0, 2, 4, 8, 10));
  nodes[0].is_drained = true;
  EXPECT_THAT(choose_voters(nodes, {}, kAllNodes, 5), ElementsAre(1, 2, 4, 8, 10));
  EXPECT_THAT(choose_voters(nodes, {}, {0, 1, 2}, 5), ElementsAre(1, 2));
}

TEST(VoterChoiceTest, KeepsTheVotersThatRemainInUse) {
  std::vector<ClusterNode> nodes(8);
  EXPECT_THAT(choose_voters(nodes, {3, 4, 5, 6, 7}, kAllNodes, 5), ElementsAre(3, 4, 5, 6, 7));
  nodes[4].is_drained = true;
  EXPECT_THAT(choose_voters(nodes, {3, 4, 5, 6, 9}, kAllNodes, 5), ElementsAre(0, 1, 3, 5, 6));
  EXPECT_THAT(choose_voters(nodes, {3}, {1, 4}, kMaxNodeCount), ElementsAre(1, 3));
}

}  // namespace
}  // namespace mpp

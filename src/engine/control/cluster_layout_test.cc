#include "engine/control/cluster_layout.h"

#include <gtest/gtest.h>

namespace mpp {
namespace {

std::vector<ClusterNode> make_nodes(size_t count, const std::string& host) {
  return std::vector(count, ClusterNode{.host = host});
}

TEST(ClusterLayoutTest, ReplacedNodeListIsIgnoredUntilTheConfigurationChanges) {
  ClusterLayout layout{.nodes = make_nodes(3, "second"),
                       .replaced_node_list_hashes = {hash_node_list(make_nodes(2, "first"))}};
  apply_configured_nodes(make_nodes(3, "second"), layout);
  apply_configured_nodes(make_nodes(2, "first"), layout);
  EXPECT_EQ(layout.nodes[0].host, "second");
  apply_configured_nodes(make_nodes(3, "third"), layout);
  apply_configured_nodes(make_nodes(2, "first"), layout);
  EXPECT_EQ(layout.nodes[0].host, "first");
}

TEST(ClusterLayoutTest, EditedNodeListOutdatesAllEarlierOnes) {
  ClusterLayout layout{.nodes = make_nodes(3, "second"),
                       .replaced_node_list_hashes = {hash_node_list(make_nodes(2, "first"))}};
  apply_edited_nodes(make_nodes(3, "third"), layout);
  apply_configured_nodes(make_nodes(2, "first"), layout);
  apply_configured_nodes(make_nodes(3, "second"), layout);
  EXPECT_EQ(layout.nodes[0].host, "third");
  apply_edited_nodes(make_nodes(3, "second"), layout);
  EXPECT_EQ(layout.nodes[0].host, "second");
}

TEST(ClusterLayoutTest, ShrinkIsRememberedAfterAnEdit) {
  ClusterLayout layout{.nodes = make_nodes(3, "first"),
                       .replaced_node_list_hashes = {hash_node_list(make_nodes(2, "first"))}};
  EXPECT_FALSE(may_have_had_more_nodes(layout));
  layout.replaced_node_list_hashes.push_back(hash_node_list(make_nodes(4, "first")));
  EXPECT_TRUE(may_have_had_more_nodes(layout));
  apply_configured_nodes(make_nodes(3, "second"), layout);
  EXPECT_TRUE(may_have_had_more_nodes(layout));
}

}  // namespace
}  // namespace mpp

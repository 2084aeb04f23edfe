#include "engine/balance/failure_detector.h"

#include <gtest/gtest.h>

#include <map>

namespace mpp {
namespace {

using enum AvoidanceReason;
using Reasons = std::map<NodeIndex, AvoidanceReason>;

constexpr NodeIndex kNodeCount = 8;
constexpr double kTickSeconds = 0.01;

class FailureDetectorTest : public testing::Test {
 protected:
  struct SimulatedNode {
    double latency = 0.005;
    double bytes_per_second = 1e9;
    ProbeNodeReply reply{.activity = {.elapsed_seconds = 0.2}};
    // Of the unanswered probe.
    std::optional<double> probe_time;
    double probe_bytes = 0;
    std::vector<NodeIndex> reporting_peers;
  };

  // Returns the nodes that are avoided afterwards.
  Reasons advance_time(double seconds) {
    for (int tick = 0; tick * kTickSeconds < seconds; ++tick, now_ += kTickSeconds) {
      for (NodeIndex index = 0; index < kNodeCount; ++index) {
        SimulatedNode& node = nodes_[index];
        if (node.probe_time && now_ >= *node.probe_time + node.latency +
                                           2 * node.probe_bytes / node.bytes_per_second) {
          node.probe_time.reset();
          detector_.handle_reply(index, node.reply, now_);
        }
      }
      for (const auto& [index, request] : detector_.update_nodes(inputs_, now_, 0.2)) {
        nodes_[index].probe_time = now_;
        nodes_[index].probe_bytes = static_cast<double>(request.padding.size());
        nodes_[index].reporting_peers = request.reporting_peers;
      }
    }
    Reasons reasons;
    for (NodeIndex index = 0; index < kNodeCount; ++index) {
      if (const auto reason = detector_.get_avoidance_reason(index); reason != kNone)
        reasons[index] = reason;
    }
    return reasons;
  }

  [[nodiscard]] std::vector<NodeIndex> list_cut_off_nodes() const {
    std::vector<NodeIndex> node_indexes;
    for (NodeIndex index = 0; index < kNodeCount; ++index) {
      if (detector_.is_cut_off(index)) node_indexes.push_back(index);
    }
    return node_indexes;
  }

  std::vector<SimulatedNode> nodes_{kNodeCount};
  std::vector<FailureDetector::NodeInput> inputs_{kNodeCount, {.is_up = true}};

 private:
  FailureDetector detector_;
  double now_ = 0;
};

TEST_F(FailureDetectorTest, SilentNodeIsAvoidedUntilItAnswers) {
  EXPECT_EQ(advance_time(1), Reasons());
  nodes_[3].latency = 100;
  EXPECT_EQ(advance_time(0.7), Reasons({{3, kSilent}}));
  nodes_[3].latency = 0;
  EXPECT_EQ(advance_time(0.1), Reasons());
}

TEST_F(FailureDetectorTest, StalledOrBrieflySilentNodeIsNotAvoidedInADiskBoundCluster) {
  for (SimulatedNode& node : nodes_) node.reply.activity.waiting_scan_count = 3;
  advance_time(5);
  nodes_[3].reply.activity.stalled_seconds = 0.2;
  nodes_[5].latency = 1;
  EXPECT_EQ(advance_time(3), Reasons());
  nodes_[5].latency = 0;
  for (SimulatedNode& node : nodes_) node.reply.activity.waiting_scan_count = 0;
  EXPECT_EQ(advance_time(60), Reasons({{3, kStalled}}));
}

TEST_F(FailureDetectorTest, NoNodeIsAvoidedWhenAllAreSlow) {
  advance_time(1);
  for (SimulatedNode& node : nodes_) {
    node.latency = 2;
    node.reply.activity.stalled_seconds = 0.2;
  }
  for (int step = 0; step < 100; ++step) ASSERT_EQ(advance_time(0.3), Reasons());
}

TEST_F(FailureDetectorTest, SlowLinkStaysAvoidedWhileItIsIdle) {
  nodes_[2] = {.latency = 0.2, .bytes_per_second = 2.5e6};
  EXPECT_EQ(advance_time(1.5), Reasons({{2, kSlowNetwork}}));
  nodes_[2].latency = 0.005;
  for (int step = 0; step < 200; ++step) ASSERT_EQ(advance_time(0.5), Reasons({{2, kSlowNetwork}}));
  nodes_[2].bytes_per_second = 1e9;
  EXPECT_EQ(advance_time(35), Reasons());
}

TEST_F(FailureDetectorTest, OnlyAFewStalledNodesAreAvoided) {
  for (const NodeIndex index : {1, 4}) nodes_[index].reply.activity.stalled_seconds = 0.2;
  EXPECT_EQ(advance_time(2), Reasons({{1, kStalled}}));
  for (const NodeIndex index : {1, 4}) nodes_[index].reply.activity.stalled_seconds = 0;
  EXPECT_EQ(advance_time(5), Reasons());
}

TEST_F(FailureDetectorTest, RetractionsOnManyNodesRaiseTheThresholds) {
  const auto is_avoided_after_hiccup = [&](NodeIndex index) {
    nodes_[index].latency = 100;
    const bool is_avoided = advance_time(0.7).contains(index);
    nodes_[index].latency = 0;
    advance_time(6);
    return is_avoided;
  };
  advance_time(1);
  for (int count = 0; count < 8; ++count) EXPECT_TRUE(is_avoided_after_hiccup(0));
  for (NodeIndex index = 1; index < kNodeCount - 1; ++index) is_avoided_after_hiccup(index);
  EXPECT_FALSE(is_avoided_after_hiccup(kNodeCount - 1));
  advance_time(120);
  EXPECT_TRUE(is_avoided_after_hiccup(kNodeCount - 1));
}

TEST_F(FailureDetectorTest, NeitherEndIsAvoidedWhileANodeThatHasComeUpConnects) {
  for (int start_count = 0; start_count < 2; ++start_count) {
    nodes_[6].reply.unreachable_peers = {5};
    for (int step = 0; step < 45; ++step) ASSERT_EQ(advance_time(0.1), Reasons());
    nodes_[6].reply.unreachable_peers.clear();
    advance_time(10);
    ++inputs_[6].generation;
  }
}

TEST_F(FailureDetectorTest, PeersVerifyTheirConnectionsOnceToANodeThatHasComeUp) {
  inputs_[3].is_up = false;
  advance_time(1.1);
  EXPECT_TRUE(nodes_[6].reporting_peers.empty());
  inputs_[3].is_up = true;
  advance_time(0.03);
  EXPECT_EQ(nodes_[6].reporting_peers, std::vector<NodeIndex>{3});
  advance_time(1);
  EXPECT_TRUE(nodes_[6].reporting_peers.empty());
}

TEST_F(FailureDetectorTest, OneEndOfEachBrokenLinkIsAvoided) {
  advance_time(5);
  nodes_[1].reply.unreachable_peers = nodes_[2].reply.unreachable_peers = {5};
  EXPECT_EQ(advance_time(1), Reasons({{5, kPartitioned}}));
  EXPECT_EQ(nodes_[5].reporting_peers, std::vector<NodeIndex>({1, 2}));
  nodes_[2].reply.unreachable_peers.clear();
  EXPECT_EQ(advance_time(1), Reasons({{5, kPartitioned}}));
  inputs_[5].is_irreplaceable = true;
  EXPECT_EQ(advance_time(1), Reasons({{1, kPartitioned}}));
  inputs_[5].is_up = false;
  EXPECT_EQ(advance_time(1), Reasons());
}

TEST_F(FailureDetectorTest, NodeStaysCutOffWhileAnEndOfItsLinkIsSilent) {
  advance_time(5);
  nodes_[1].reply.unreachable_peers = {0};
  ASSERT_EQ(advance_time(1), Reasons({{0, kPartitioned}}));
  for (NodeIndex index = 0; index < 2; ++index) {
    nodes_[index].latency = 100;
    EXPECT_EQ(advance_time(1), Reasons({{index, kSilent}}));
    EXPECT_EQ(list_cut_off_nodes(), std::vector<NodeIndex>{0});
    nodes_[index].latency = 0;
    EXPECT_EQ(advance_time(1), Reasons({{0, kPartitioned}}));
  }
  nodes_[1].reply.unreachable_peers.clear();
  advance_time(1);
  EXPECT_TRUE(list_cut_off_nodes().empty());
  // The peers of a paused node report it too.
  nodes_[0].latency = 100;
  advance_time(1);
  nodes_[1].reply.unreachable_peers = {0};
  advance_time(1);
  EXPECT_TRUE(list_cut_off_nodes().empty());
}

TEST_F(FailureDetectorTest, NodeStaysCutOffAfterAPauseWhileTheThresholdsAreRaised) {
  const auto pause_node = [&](NodeIndex index) {
    nodes_[index].latency = 100;
    advance_time(2);
    nodes_[index].latency = 0;
  };
  advance_time(5);
  nodes_[0].reply.unreachable_peers = nodes_[2].reply.unreachable_peers = {1};
  ASSERT_EQ(advance_time(1), Reasons({{1, kPartitioned}}));
  nodes_[2].reply.unreachable_peers.clear();
  for (NodeIndex index = 2; index < kNodeCount; ++index) {
    pause_node(index);
    advance_time(1);
  }
  for (NodeIndex index = 0; index < 2; ++index) {
    pause_node(index);
    for (int step = 0; step < 40; ++step) {
      advance_time(0.05);
      ASSERT_EQ(list_cut_off_nodes(), std::vector<NodeIndex>{1});
    }
  }
}

TEST_F(FailureDetectorTest, SlowNodeIsCutOffWhileItsLinkIsReported) {
  nodes_[2] = {.latency = 0.1, .bytes_per_second = 2.5e6};
  ASSERT_EQ(advance_time(6), Reasons({{2, kSlowNetwork}}));
  for (const auto& [index, peer_index] : std::map<NodeIndex, NodeIndex>{{1, 2}, {2, 1}}) {
    nodes_[index].reply.unreachable_peers = {peer_index};
    advance_time(3);
    EXPECT_TRUE(list_cut_off_nodes().empty());
    advance_time(4);
    for (int step = 0; step < 100; ++step) {
      advance_time(0.5);
      ASSERT_EQ(list_cut_off_nodes(), std::vector<NodeIndex>{2});
    }
    nodes_[index].reply.unreachable_peers.clear();
    advance_time(2);
    EXPECT_TRUE(list_cut_off_nodes().empty());
  }
}

TEST_F(FailureDetectorTest, PauseOfASlowNodeOrItsPeerIsNoCutLink) {
  nodes_[2] = {.latency = 0.2, .bytes_per_second = 2.5e6};
  ASSERT_EQ(advance_time(6), Reasons({{2, kSlowNetwork}}));
  const auto expect_no_cut_off_node = [&](int seconds) {
    for (int tick = 0; tick * kTickSeconds < seconds; ++tick) {
      advance_time(kTickSeconds);
      ASSERT_TRUE(list_cut_off_nodes().empty());
    }
  };
  for (const auto& [paused_index, peer_index] : std::map<NodeIndex, NodeIndex>{{1, 2}, {2, 1}}) {
    const double latency = std::exchange(nodes_[paused_index].latency, 100);
    expect_no_cut_off_node(1);
    nodes_[peer_index].reply.unreachable_peers = {paused_index};
    expect_no_cut_off_node(20);
    // Both report the link until they have connected again.
    nodes_[paused_index].latency = latency;
    nodes_[paused_index].reply.unreachable_peers = {peer_index};
    expect_no_cut_off_node(2);
    for (SimulatedNode& node : nodes_) node.reply.unreachable_peers.clear();
    expect_no_cut_off_node(10);
  }
}

TEST_F(FailureDetectorTest, SilentNodeDoesNotChangeTheAvoidedSideOfAPartition) {
  advance_time(5);
  nodes_[0].reply.unreachable_peers = nodes_[1].reply.unreachable_peers = {2, 3};
  nodes_[2].reply.unreachable_peers = nodes_[3].reply.unreachable_peers = {0, 1};
  const Reasons avoided_side = {{0, kPartitioned}, {1, kPartitioned}};
  ASSERT_EQ(advance_time(1), avoided_side);
  for (NodeIndex index = 0; index < 4; ++index) {
    Reasons expected = avoided_side;
    expected[index] = kSilent;
    nodes_[index].latency = 100;
    EXPECT_EQ(advance_time(1), expected);
    nodes_[index].latency = 0;
    EXPECT_EQ(advance_time(1), avoided_side);
  }
}

}  // namespace
}  // namespace mpp

#include "engine/balance/read_balancer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

namespace mpp {
namespace {

constexpr size_t kNodeCount = 64;
constexpr double kRoundSeconds = 0.5;

// A saturated cluster, whose rate is that of its busiest node. Measurements have 10% of noise.
class ReadBalancerTest : public testing::TestWithParam<uint32_t> {
 protected:
  ReadBalancerTest() {
    ShardMap map = make_initial_shard_map(kNodeCount, 4);
    for (Shard& shard : map.shards) {
      const auto follower =
          static_cast<NodeIndex>((shard.get_leader_node() + 1 + shard.id % 4) % kNodeCount);
      shard.replicas.push_back({follower, kInitialReplicaId});
    }
    map_ = std::make_shared<const ShardMap>(std::move(map));
    balancer_.rebalance(map_, usable_nodes_);
  }

  [[nodiscard]] std::vector<NodeIndex> list_unit_nodes() const {
    std::vector<NodeIndex> nodes;
    for (size_t unit = 0; unit < map_->shards.size() * kReadPhaseCount; ++unit) {
      nodes.push_back(balancer_.get_reading_node(unit / kReadPhaseCount, unit % kReadPhaseCount));
      EXPECT_NE(map_->shards[unit / kReadPhaseCount].find_replica(nodes.back()), nullptr);
    }
    return nodes;
  }

  [[nodiscard]] size_t count_moved_units(const std::vector<NodeIndex>& earlier_nodes) const {
    return std::inner_product(earlier_nodes.begin(), earlier_nodes.end(), list_unit_nodes().begin(),
                              size_t{0}, std::plus(), std::not_equal_to());
  }

  // Returns the mean rate, as a fraction of the capacity of the usable nodes.
  double run_rounds(int round_count) {
    double efficiency = 0;
    for (int round = 0; round < round_count; ++round) {
      const std::vector<NodeIndex> unit_nodes = list_unit_nodes();
      std::vector<double> times(kNodeCount);
      for (const NodeIndex node : unit_nodes) times[node] += 1 / speeds_[node];
      const double max_time = std::ranges::max(times);
      double capacity = 0;
      for (size_t node = 0; node < kNodeCount; ++node) {
        if (!usable_nodes_[node]) continue;
        capacity += speeds_[node];
        const double noise = std::uniform_real_distribution(0.9, 1.1)(generator_);
        balancer_.add_activity(
            node, {kRoundSeconds, kRoundSeconds * std::min(1.0, noise * times[node] / max_time)});
      }
      efficiency += static_cast<double>(unit_nodes.size()) / max_time / capacity / round_count;
      balancer_.rebalance(map_, usable_nodes_, is_disk_bound_);
    }
    return efficiency;
  }

  std::mt19937 generator_{GetParam()};
  std::vector<double> speeds_ = std::vector(kNodeCount, 1.0);
  std::vector<bool> usable_nodes_ = std::vector(kNodeCount, true);
  std::shared_ptr<const ShardMap> map_;
  bool is_disk_bound_ = false;
  ReadBalancer balancer_;
};

TEST_P(ReadBalancerTest, EqualNodesReadTheShardsThatTheyLead) {
  const std::vector<NodeIndex> leaders = list_unit_nodes();
  run_rounds(100);
  EXPECT_LE(count_moved_units(leaders), leaders.size() / 100);
}

TEST_P(ReadBalancerTest, UnequalNodesAreBalancedAndTheAssignmentIsStable) {
  for (double& speed : speeds_) speed = std::uniform_real_distribution(1.0, 2.0)(generator_);
  EXPECT_LT(run_rounds(1), 0.75);
  run_rounds(30);
  EXPECT_GT(run_rounds(20), 0.92);
  const std::vector<NodeIndex> earlier_nodes = list_unit_nodes();
  EXPECT_GT(run_rounds(20), 0.92);
  EXPECT_LE(count_moved_units(earlier_nodes), earlier_nodes.size() / 20);
}

TEST_P(ReadBalancerTest, SlowNodeLosesReadsAndRegainsThem) {
  const std::vector<NodeIndex> leaders = list_unit_nodes();
  run_rounds(40);
  speeds_[GetParam()] = 0.25;
  run_rounds(14);
  EXPECT_GT(run_rounds(60), 0.92);
  speeds_[GetParam()] = 1;
  run_rounds(120);
  EXPECT_LE(count_moved_units(leaders), leaders.size() / 100);
}

TEST_P(ReadBalancerTest, DiskBoundClusterMovesOnlyTheReadsOfAMuchSlowerNode) {
  is_disk_bound_ = true;
  const std::vector<NodeIndex> leaders = list_unit_nodes();
  for (double& speed : speeds_) speed = std::uniform_real_distribution(1.0, 2.0)(generator_);
  run_rounds(60);
  EXPECT_EQ(count_moved_units(leaders), 0);
  speeds_[GetParam()] = 0.1;
  run_rounds(60);
  EXPECT_LE(std::ranges::count(list_unit_nodes(), GetParam()), 2 * kReadPhaseCount);
}

TEST_P(ReadBalancerTest, NodeWithALongQueueLosesReadsUnlessTheClusterIsDiskBound) {
  const auto count_units_after_round = [&](double queue_length, bool is_disk_bound) {
    balancer_.add_activity(GetParam(), {.queue_length = queue_length});
    balancer_.rebalance(map_, usable_nodes_, is_disk_bound);
    return std::ranges::count(list_unit_nodes(), GetParam());
  };
  const auto led_unit_count = count_units_after_round(0, false);
  EXPECT_EQ(count_units_after_round(30, true), led_unit_count);
  EXPECT_LT(count_units_after_round(30, false), led_unit_count * 2 / 3);
  EXPECT_EQ(balancer_.get_relative_cost(GetParam()), 1);
  EXPECT_GE(count_units_after_round(0, false), led_unit_count - 1);
}

TEST_P(ReadBalancerTest, SlowNodeThatReturnsToAnIdleClusterIsStillSlow) {
  constexpr double kSeconds = 10;
  for (NodeIndex node = 0; node < kNodeCount; ++node)
    balancer_.add_activity(node, {kSeconds, node == GetParam() ? kSeconds : 0});
  usable_nodes_[GetParam()] = false;
  balancer_.rebalance(map_, usable_nodes_);
  usable_nodes_[GetParam()] = true;
  balancer_.rebalance(map_, usable_nodes_);
  const std::vector<NodeIndex> first_nodes = list_unit_nodes();
  balancer_.rebalance(map_, usable_nodes_);
  EXPECT_EQ(count_moved_units(first_nodes), 0);
}

TEST_P(ReadBalancerTest, ReadsOfALostNodeSpreadBeyondItsPeers) {
  run_rounds(40);
  usable_nodes_[GetParam()] = false;
  run_rounds(1);
  EXPECT_EQ(std::ranges::count(list_unit_nodes(), GetParam()), 0);
  EXPECT_GT(run_rounds(10), 0.92);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReadBalancerTest, testing::Range(1U, 6U));

}  // namespace
}  // namespace mpp

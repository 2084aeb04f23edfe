#include "engine/control/shard_allocation.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace mpp {
namespace {

struct NodeLoad {
  size_t replica_count = 0;
  size_t leader_count = 0;
  std::set<NodeIndex> peers;
};

std::vector<NodeLoad> measure_loads(const ClusterLayout& layout, size_t node_count) {
  std::vector<NodeLoad> loads(node_count);
  for (const std::vector<NodeIndex>& targets : layout.targets) {
    ++loads.at(targets.at(0)).leader_count;
    for (const NodeIndex node : targets) {
      ++loads.at(node).replica_count;
      loads[node].peers.insert(targets.begin(), targets.end());
      loads[node].peers.erase(node);
    }
  }
  return loads;
}

size_t count_new_targets(const ClusterLayout& before, const ClusterLayout& after) {
  size_t count = 0;
  for (size_t position = 0; position < after.targets.size(); ++position) {
    for (const NodeIndex node : after.targets[position])
      count += 1 - std::ranges::count(before.targets[position], node);
  }
  return count;
}

TEST(ShardAllocationTest, NewClusterIsBalancedWithFewPeers) {
  for (const size_t node_count : {1, 2, 3, 5, 16, 64, 301}) {
    for (size_t copy_count = 1; copy_count <= std::min<size_t>(node_count, 3); ++copy_count) {
      SCOPED_TRACE(fmt::format("node_count={}, copy_count={}", node_count, copy_count));
      const ClusterLayout layout =
          make_initial_layout(std::vector<AllocationNode>(node_count), copy_count);
      for (const NodeLoad& load : measure_loads(layout, node_count)) {
        EXPECT_EQ(load.leader_count, kShardsPerNode);
        EXPECT_EQ(load.replica_count, kShardsPerNode * copy_count);
        EXPECT_LE(load.peers.size(), 2 * copy_count);
        EXPECT_GE(load.peers.size(), copy_count == 1 ? 0 : std::min<size_t>(node_count - 1, 4));
      }
    }
  }
}

TEST(ShardAllocationTest, CopiesAreInDifferentZonesAndPlansAreStable) {
  std::mt19937 generator(1);
  for (int iteration = 0; iteration < 200; ++iteration) {
    std::vector<AllocationNode> nodes(2 + generator() % 20);
    for (AllocationNode& node : nodes) node.zone = std::to_string(generator() % 4);
    const size_t copy_count = limit_copy_count(nodes, 2 + generator() % 2);
    ClusterLayout layout = make_initial_layout(nodes, copy_count);
    const NodeIndex drained_node = generator() % nodes.size();
    nodes[drained_node].availability = NodeAvailability::kDrained;
    plan_targets(nodes, copy_count, layout);
    for (const std::vector<NodeIndex>& targets : layout.targets) {
      std::set<std::string> zones;
      for (const NodeIndex node : targets) zones.insert(nodes[node].zone);
      ASSERT_EQ(zones.size(), limit_copy_count(nodes, copy_count));
      ASSERT_EQ(targets.size(), zones.size());
      ASSERT_EQ(std::ranges::count(targets, drained_node), 0);
    }
    ClusterLayout repeated = layout;
    plan_targets(nodes, copy_count, repeated);
    ASSERT_EQ(repeated.targets, layout.targets);
  }
}

TEST(ShardAllocationTest, OnlyTheNecessaryReplicasMove) {
  std::vector<AllocationNode> nodes(64);
  const ClusterLayout initial = make_initial_layout(nodes, 2);
  ClusterLayout shrunk = initial;
  nodes[63].availability = NodeAvailability::kAbsent;
  plan_targets(nodes, 2, shrunk);
  EXPECT_EQ(shrunk.targets, initial.targets);

  for (size_t index = 48; index < 64; ++index)
    nodes[index].availability = NodeAvailability::kDrained;
  plan_targets(nodes, 2, shrunk);
  EXPECT_EQ(count_new_targets(initial, shrunk), 16 * 8);
  for (const NodeLoad& load : measure_loads(shrunk, 48)) {
    EXPECT_LE(load.replica_count, 11);
    EXPECT_LE(load.leader_count, 6);
  }

  ClusterLayout grown = shrunk;
  plan_targets(std::vector<AllocationNode>(64), 2, grown);
  EXPECT_EQ(count_new_targets(shrunk, grown), 16 * 8);
  for (const NodeLoad& load : measure_loads(grown, 64)) EXPECT_EQ(load.leader_count, 4);
}

TEST(ShardAllocationTest, PartsMoveOnceAndBeforeTheLaterSplits) {
  constexpr size_t kPartCount = 4;
  const std::vector<AllocationNode> nodes(64);
  ClusterLayout layout = make_initial_layout(std::span(nodes).first(16), 2);
  std::vector<Shard>& shards = layout.map.shards;
  std::vector<size_t> part_counts(shards.size(), kPartCount);
  std::mt19937 generator(1);
  size_t move_count = 0;
  for (size_t split_count = 1; split_count <= 64; ++split_count) {
    size_t position = generator() % shards.size();
    while (part_counts[position] == 0) position = (position + 1) % shards.size();
    part_counts[position] = 0;
    const auto repeat_entry = [&](auto& entries) {
      entries.insert(entries.begin() + position, kPartCount - 1, entries[position]);
    };
    repeat_entry(shards);
    repeat_entry(layout.targets);
    repeat_entry(part_counts);
    const ClusterLayout before = layout;
    plan_targets(nodes, 2, layout, part_counts);
    move_count += count_new_targets(before, layout);
    EXPECT_GE(move_count, std::min<size_t>(split_count, 8) * kPartCount * 2);
  }
  EXPECT_EQ(move_count, 48 * 8);
  for (const NodeLoad& load : measure_loads(layout, 64)) {
    EXPECT_EQ(load.replica_count, 8);
    EXPECT_EQ(load.leader_count, 4);
  }
}

TEST(ShardAllocationTest, OneSplitGivesEveryNodeEnoughShards) {
  for (const size_t old_count : {1, 2, 3, 7, 16, 100, 999}) {
    for (const size_t new_count :
         {old_count, old_count + 1, std::min<size_t>(4 * old_count, 1000)}) {
      size_t shard_count = 0;
      for (const Shard& shard : make_initial_shard_map(old_count, kShardsPerNode).shards) {
        std::vector<BucketRange> parts = plan_split(shard.buckets, new_count);
        ASSERT_TRUE(new_count > old_count || parts.empty());
        if (parts.empty()) parts = {shard.buckets};
        uint32_t next_bucket = shard.buckets.begin;
        for (const BucketRange part : parts) {
          ASSERT_EQ(std::exchange(next_bucket, part.end), part.begin);
          ASSERT_LT(part.begin, part.end);
          ASSERT_TRUE(plan_split(part, new_count).empty());
        }
        ASSERT_EQ(next_bucket, shard.buckets.end);
        shard_count += parts.size();
      }
      // Ranges are whole buckets, which matters for the largest clusters.
      EXPECT_GE(shard_count, 0.99 * kShardsPerNode * new_count);
    }
  }
}

}  // namespace
}  // namespace mpp

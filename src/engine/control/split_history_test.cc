#include "engine/control/split_history.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "engine/control/shard_allocation.h"

namespace mpp {
namespace {

TEST(SplitHistoryTest, FindsTheSplitsOfEachShard) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    ClusterLayout layout;
    std::vector<BucketRange>& ranges = layout.bucket_ranges;
    ranges = divide_buckets({0, kBucketCount}, 1 + generator() % 6);
    const size_t initial_count = ranges.size();
    // By shard id: its ancestors, the oldest first, each with its number of parts.
    std::vector<std::vector<std::pair<ShardId, size_t>>> ancestors(initial_count);
    for (ShardId id = 0; id < ranges.size() && ranges.size() < 60; ++id) {
      const size_t part_count = 2 + generator() % 5;
      for (const BucketRange part : divide_buckets(ranges[id], part_count)) {
        ranges.push_back(part);
        ancestors.push_back(ancestors[id]);
        ancestors.back().emplace_back(id, part_count);
      }
    }
    for (ShardId id = initial_count; id < ranges.size(); ++id) {
      const ShardId root_id = ancestors[id].front().first;
      std::vector<std::pair<ShardId, size_t>> actual;
      for (const SplitReplica& split : list_splits(layout, {root_id, 1}, id))
        actual.emplace_back(split.source.shard_id, split.parts.size());
      EXPECT_EQ(actual, ancestors[id]);
      EXPECT_TRUE(list_splits(layout, {id, 1}, root_id).empty());
    }
  }
}

TEST(SplitHistoryTest, RepeatsTheRecordedSplitsAndNoAbandonedOne) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    ClusterLayout layout{.bucket_ranges = {{0, kBucketCount}}};
    std::vector<BucketRange>& ranges = layout.bucket_ranges;
    const auto allocate_parts = [&](ShardId id, ReplicaId replica_id) {
      std::vector<SplitPart> parts;
      for (const BucketRange range : divide_buckets(ranges[id], 2 + generator() % 3)) {
        const auto part_id =
            static_cast<ShardId>(std::ranges::find(ranges, range) - ranges.begin());
        if (part_id == ranges.size()) ranges.push_back(range);
        parts.push_back({{part_id, replica_id}, range});
      }
      return parts;
    };
    // For each ancestor, the oldest first: its id, its number of parts and its round-robin tables.
    using Ancestors = std::vector<std::tuple<ShardId, size_t, std::vector<StorageId>>>;
    std::deque<std::pair<ShardId, Ancestors>> shards = {{0, {}}};
    for (int count = 0; count < 12; ++count) {
      auto [id, ancestors] = shards.front();
      shards.pop_front();
      allocate_parts(id, 1);
      const std::vector<SplitPart> parts = allocate_parts(id, 2);
      std::vector<TableDivision> divisions;
      std::vector<StorageId> storage_ids;
      for (StorageId storage_id = 1; storage_id < 5; ++storage_id) {
        divisions.push_back({storage_id, generator() % 2 == 0});
        if (divisions.back().is_round_robin) storage_ids.push_back(storage_id);
      }
      record_split(layout, id, parts, std::vector(2, divisions));
      ancestors.emplace_back(id, parts.size(), storage_ids);
      for (const SplitPart& part : parts) shards.emplace_back(part.replica.shard_id, ancestors);
    }
    for (const auto& [id, ancestors] : shards) {
      Ancestors actual;
      for (const SplitReplica& split : list_splits(layout, {0, 1}, id))
        actual.emplace_back(split.source.shard_id, split.parts.size(),
                            split.round_robin_storage_ids);
      EXPECT_EQ(actual, ancestors);
      EXPECT_FALSE(has_unrecorded_split(layout, id));
      EXPECT_TRUE(is_abandoned_part(layout, {id, 1}));
      EXPECT_FALSE(is_abandoned_part(layout, {id, 2}));
    }
    layout.splits.erase(layout.splits.begin());
    EXPECT_TRUE(has_unrecorded_split(layout, shards.back().first));
  }
}

}  // namespace
}  // namespace mpp

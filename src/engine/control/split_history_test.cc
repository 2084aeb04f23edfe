#include "engine/control/split_history.h"

#include <gtest/gtest.h>

#include <random>

#include "engine/control/shard_allocation.h"

namespace mpp {
namespace {

TEST(SplitHistoryTest, FindsTheSplitsOfEachShard) {
  for (uint32_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    std::vector<BucketRange> ranges = divide_buckets({0, kBucketCount}, 1 + generator() % 6);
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
      for (const SplitReplica& split : list_splits(ranges, {root_id, 1}, id))
        actual.emplace_back(split.source.shard_id, split.parts.size());
      EXPECT_EQ(actual, ancestors[id]);
      EXPECT_TRUE(list_splits(ranges, {id, 1}, root_id).empty());
    }
  }
}

}  // namespace
}  // namespace mpp

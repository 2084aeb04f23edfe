#include "common/shard_map.h"

#include <gtest/gtest.h>

namespace mpp {
namespace {

TEST(ShardMapTest, EveryBucketHasOneShardOnTheNodeOfFormatVersion1) {
  for (const size_t node_count : {1, 3, 7, 64, 1000}) {
    const ShardMap map = make_initial_shard_map(node_count, 4);
    const BucketIndex index(assign_shards_to_leaders(map));
    for (uint64_t bucket = 0; bucket < kBucketCount; ++bucket) {
      const uint64_t hash = bucket << 48 | 12345;
      const Shard& shard = map.get_shard_for_hash(hash);
      ASSERT_TRUE(shard.buckets.contains(bucket));
      ASSERT_EQ(&map.shards[index.find_position(hash)], &shard);
      ASSERT_EQ(shard.get_leader_node(), bucket * node_count / kBucketCount);
    }
  }
}

TEST(ShardMapTest, FindsShardsByIdAfterASplit) {
  ShardMap map = make_initial_shard_map(2, 1);
  map.shards[0] = {.id = 3, .buckets = {100, kBucketCount / 2}};
  map.shards.insert(map.shards.begin(), {.id = 2, .buckets = {0, 100}});
  EXPECT_EQ(map.find_shard(0), nullptr);
  EXPECT_EQ(map.find_shard(1), &map.shards[2]);
  EXPECT_EQ(map.find_shard(3), &map.shards[1]);
  EXPECT_EQ(map.find_shard(kReplicatedShardId), &map.replicated_shard);
}

}  // namespace
}  // namespace mpp

#include "engine/plan_codec.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "common/serialization.h"

namespace mpp {
namespace {

TEST(PlanCodecTest, RoutesAreCompactAndSurviveInAnyOrder) {
  QueryPlan plan{.shards = assign_shards_to_leaders(make_initial_shard_map(256, 4)),
                 .replicated_replica_ids = std::vector(256, kInitialReplicaId)};
  EXPECT_LT(encode_plan(plan).size(), plan.shards.size());
  std::mt19937 generator(1);
  for (const size_t route_count : {1024, 100, 1, 0}) {
    std::ranges::shuffle(plan.shards, generator);
    plan.shards.resize(route_count);
    for (ShardRoute& route : plan.shards) route.replica.replica_id = generator();
    plan.replicated_replica_ids[route_count % 256] = generator();
    const std::string bytes = encode_plan(plan);
    EXPECT_EQ(serialize(decode_plan(bytes)), serialize(plan));
    EXPECT_THROW(decode_plan(bytes.substr(0, generator() % bytes.size())), Error);
  }
}

}  // namespace
}  // namespace mpp

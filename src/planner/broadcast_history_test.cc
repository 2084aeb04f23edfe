#include "planner/broadcast_history.h"

#include <gtest/gtest.h>

#include <memory>

namespace mpp {
namespace {

constexpr uint64_t kCacheId = 12345;
constexpr double kSavingPerQuery = 0.0625;

// Returns the mean gain per query, as a fraction of what a hit saves.
double simulate_queries(int queries_per_change) {
  constexpr int kQueryCount = 100'000;
  const auto history = std::make_unique<BroadcastHistory>();
  bool is_copy_current = false;
  double gain = 0;
  for (int index = 0; index < kQueryCount; ++index) {
    if (index % queries_per_change == 0) is_copy_current = false;
    if (history->is_cached(kCacheId) && is_copy_current) {
      history->record_success(kCacheId, BroadcastCaching::kRead);
      gain += kSavingPerQuery;
    } else if (history->is_cached(kCacheId)) {
      history->record_miss(kCacheId);
    } else if (history->add_forgone_saving(kCacheId, kSavingPerQuery)) {
      history->record_success(kCacheId, BroadcastCaching::kFill);
      is_copy_current = true;
      gain -= 1;
    }
  }
  return gain / kSavingPerQuery / kQueryCount;
}

TEST(BroadcastHistory, LosesLittleAtAnyRateOfChange) {
  for (int queries_per_change = 1; queries_per_change < 100; ++queries_per_change) {
    EXPECT_GT(simulate_queries(queries_per_change), -0.05) << queries_per_change;
  }
}

TEST(BroadcastHistory, GainsMostOfTheSavingIfChangesAreRare) {
  EXPECT_GT(simulate_queries(250), 0.85);
}

TEST(BroadcastHistory, ForgetsATableWhoseEntryIsReplaced) {
  const auto history = std::make_unique<BroadcastHistory>();
  while (!history->add_forgone_saving(kCacheId, 1)) {
  }
  history->record_success(kCacheId, BroadcastCaching::kFill);
  EXPECT_TRUE(history->is_cached(kCacheId));
  const uint64_t colliding_id = kCacheId + (uint64_t{1} << 40);
  EXPECT_FALSE(history->is_cached(colliding_id));
  EXPECT_FALSE(history->add_forgone_saving(colliding_id, 1));
  EXPECT_FALSE(history->is_cached(kCacheId));
  EXPECT_FALSE(history->is_cached(colliding_id));
}

}  // namespace
}  // namespace mpp

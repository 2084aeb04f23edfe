#include "storage/table/complement_cache.h"

#include <gtest/gtest.h>

#include <random>

#include "storage/io/segment_cache.h"

namespace mpp {
namespace {

constexpr uint32_t kRowCount = 1'000'000;

PositionSet draw_positions(uint32_t count, uint32_t seed) {
  std::mt19937 random(seed);
  // The first and last rows, and those around the boundary of a container.
  PositionSet positions = {seed % 3, 65'535, 65'536 + seed % 2, kRowCount - 1 - seed % 2};
  for (uint32_t index = 0; index < count; ++index) positions.add(random() % kRowCount);
  return positions;
}

TEST(ComplementCacheTest, SizeOfAComplementFollowsTheNumberOfPositions) {
  for (const uint32_t count : {0, 50, 900, 1100, 20'000, 900'000}) {
    for (uint32_t seed = 0; seed < 3; ++seed) {
      const PositionSet positions = draw_positions(count, seed);
      const auto complement = ComplementCache().get_complement(positions, kRowCount);
      EXPECT_TRUE(*complement == make_position_range(kRowCount) - positions) << count;
      EXPECT_LE(complement->getSizeInBytes(), 256 + 4 * count);
    }
  }
}

TEST(ComplementCacheTest, EqualSetsAreSharedAndChargedUntilTheirLastUse) {
  ComplementCache cache;
  const size_t initial_usage = get_segment_cache_usage();
  {
    const auto first = cache.get_complement(draw_positions(50'000, 1), kRowCount);
    const size_t usage = get_segment_cache_usage();
    EXPECT_GT(usage - initial_usage, first->getSizeInBytes());
    EXPECT_EQ(cache.get_complement(draw_positions(50'000, 1), kRowCount), first);
    EXPECT_EQ(get_segment_cache_usage(), usage);
    EXPECT_FALSE(*cache.get_complement(draw_positions(50'000, 2), kRowCount) == *first);
  }
  EXPECT_EQ(get_segment_cache_usage(), initial_usage);
}

}  // namespace
}  // namespace mpp

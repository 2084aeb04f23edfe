#include "storage/io/segment_cache.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>
#include <vector>

namespace mpp {
namespace {

constexpr size_t kObjectBytes = 1 << 20;

struct NumberedObject : CachedObject {
  explicit NumberedObject(size_t object_number) : number(object_number) {
    charge_bytes(kObjectBytes);
  }

  const size_t number;
  CacheSlot<NumberedObject> child;
};

class SegmentCacheTest : public testing::Test {
 protected:
  void SetUp() override { set_segment_cache_capacity(100 * kObjectBytes); }
  void TearDown() override { set_segment_cache_capacity(256 * kObjectBytes); }

  std::shared_ptr<const NumberedObject> read_object(size_t number) {
    return slots_[number].get_or_create([&] { return std::make_shared<NumberedObject>(number); });
  }

  std::vector<CacheSlot<NumberedObject>> slots_{2000};
};

TEST_F(SegmentCacheTest, ScanDisplacesNeitherFrequentNorPinnedObjects) {
  constexpr size_t kFrequentCount = 40;
  for (size_t access = 0; access < 8 * kFrequentCount; ++access)
    read_object(access % kFrequentCount);
  const auto pinned = read_object(kFrequentCount);
  for (size_t number = kFrequentCount + 1; number < slots_.size(); ++number) {
    read_object(number);
    ASSERT_LE(get_segment_cache_usage(), 100 * kObjectBytes);
  }
  for (size_t number = 0; number <= kFrequentCount; ++number) EXPECT_TRUE(slots_[number].find());
}

TEST_F(SegmentCacheTest, AdjustmentOutlastsAChangeOfTheCapacity) {
  adjust_segment_cache_capacity(150 * kObjectBytes);
  EXPECT_FALSE(does_segment_cache_replace_page_cache());
  for (size_t number = 0; number < 200; ++number) read_object(number);
  EXPECT_EQ(get_segment_cache_usage(), 150 * kObjectBytes);
  EXPECT_TRUE(does_segment_cache_replace_page_cache());
  set_segment_cache_capacity(20 * kObjectBytes);
  EXPECT_EQ(get_segment_cache_usage(), 70 * kObjectBytes);
  adjust_segment_cache_capacity(1);
  EXPECT_EQ(get_segment_cache_usage(), 10 * kObjectBytes);
  EXPECT_TRUE(does_segment_cache_replace_page_cache());
  adjust_segment_cache_capacity(0);
  EXPECT_EQ(get_segment_cache_capacity(), 20 * kObjectBytes);
  EXPECT_FALSE(does_segment_cache_replace_page_cache());
}

TEST_F(SegmentCacheTest, ConcurrentReadersOfNestedSlotsReleaseAllMemory) {
  {
    std::vector<std::jthread> threads;
    for (int seed = 0; seed < 4; ++seed) {
      threads.emplace_back([this, seed] {
        std::mt19937 random(seed);
        for (int iteration = 0; iteration < 5000; ++iteration) {
          const size_t number = random() % 200;
          const auto child = read_object(number)->child.get_or_create(
              [&] { return std::make_shared<NumberedObject>(number); });
          ASSERT_EQ(child->number, number);
        }
      });
    }
  }
  slots_.clear();
  EXPECT_EQ(get_segment_cache_usage(), 0);
}

}  // namespace
}  // namespace mpp

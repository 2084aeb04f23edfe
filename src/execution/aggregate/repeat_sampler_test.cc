#include "execution/aggregate/repeat_sampler.h"

#include <gtest/gtest.h>

#include <numeric>

namespace mpp {
namespace {

TEST(RepeatSamplerTest, EstimatesTheFractionOfRepeatedRows) {
  constexpr uint32_t kKeyCount = 2'000'000;
  const Vector keys = make_flat_vector(TypeId::kInt64, kKeyCount);
  std::iota(keys.get_values<int64_t>(), keys.get_values<int64_t>() + kKeyCount, 0);
  RepeatSampler sampler;
  EXPECT_EQ(sampler.get_repeat_fraction(), 0);
  for (int round = 1; round <= 4; ++round) {
    sampler.add_rows({&keys, 1});
    EXPECT_NEAR(sampler.get_repeat_fraction(), 1 - 1.0 / round, 0.05);
  }
}

}  // namespace
}  // namespace mpp

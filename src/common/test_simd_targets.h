#pragma once

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <vector>

namespace mpp {

// Runs each test with the instruction set that its parameter names.
class SimdTargetTest : public testing::TestWithParam<int64_t> {
  void SetUp() override { hwy::DisableTargets(GetParam() - 1); }
  void TearDown() override { hwy::DisableTargets(0); }
};

// Returns the instruction sets that have kernels of their own and that this CPU supports.
inline std::vector<int64_t> list_simd_targets() {
  std::vector<int64_t> targets;
  for (const int64_t target : {HWY_AVX3_DL, HWY_AVX3, HWY_AVX2, HWY_STATIC_TARGET}) {
    if ((hwy::SupportedTargets() & target) != 0) targets.push_back(target);
  }
  return targets;
}

}  // namespace mpp

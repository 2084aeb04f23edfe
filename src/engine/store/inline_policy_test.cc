#include "engine/store/inline_policy.h"

#include <gtest/gtest.h>

namespace mpp {
namespace {

using namespace std::chrono_literals;

TEST(InlinePolicyTest, DiskWaitSuspendsInliningOnlyWhileTheCacheIsFull) {
  InlinePolicy policy;
  const auto can_inline_after_disk_wait = [&](std::chrono::seconds delay) {
    const auto now = std::chrono::steady_clock::now();
    policy.record_request(now - 20ms, now);
    EXPECT_FALSE(policy.can_run_inline(1));
    policy.record_request(now + delay, now + delay);
    return policy.can_run_inline(1);
  };
  EXPECT_TRUE(can_inline_after_disk_wait(1s));
  const CachedObject object;
  object.charge_bytes(get_segment_cache_capacity());
  EXPECT_FALSE(can_inline_after_disk_wait(1s));
  EXPECT_TRUE(can_inline_after_disk_wait(100s));
}

}  // namespace
}  // namespace mpp

#include "execution/memory_budget.h"

#include <gtest/gtest.h>

#include <deque>

namespace mpp {
namespace {

constexpr size_t kLimitBytes = size_t{1} << 30;

TEST(MemoryBudgetTest, ManySmallHoldersExceedTheLimitByLessThanHalf) {
  MemoryBudget budget(kLimitBytes);
  std::deque<MemoryReservation> holders;
  for (int index = 0; index < 1000; ++index) {
    MemoryReservation& holder = holders.emplace_back(budget);
    size_t byte_count = kLimitBytes / 100;
    while (!holder.resize(byte_count)) byte_count -= byte_count / 8;
    EXPECT_GE(byte_count, kLimitBytes / 5000);
  }
  EXPECT_LT(budget.get_used_bytes(), kLimitBytes + kLimitBytes / 2);
}

TEST(MemoryBudgetTest, SharesCountTowardTheParentUntilItIsDetached) {
  MemoryBudget parent(kLimitBytes);
  MemoryBudget first(kLimitBytes, &parent);
  MemoryBudget second(kLimitBytes, &parent);
  MemoryReservation first_holder(first);
  MemoryReservation second_holder(second);
  EXPECT_TRUE(first_holder.resize(kLimitBytes));
  EXPECT_FALSE(second_holder.resize(kLimitBytes / 2));
  EXPECT_TRUE(second.is_exceeded());
  first.detach_parent();
  first_holder.resize(0);
  EXPECT_EQ(parent.get_used_bytes(), kLimitBytes / 2);
}

}  // namespace
}  // namespace mpp

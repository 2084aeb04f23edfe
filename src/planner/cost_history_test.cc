#include "planner/cost_history.h"

#include <gtest/gtest.h>

#include <memory>

#include "common/hash.h"

namespace mpp {
namespace {

using std::chrono::milliseconds;

QueryPlan make_scan_plan(StorageId storage_id, Comparison comparison, int64_t constant,
                         double row_count) {
  constexpr Type kType{TypeId::kInt64};
  Expression filter = make_operation(ExpressionKind::kCompare, {TypeId::kBool},
                                     {make_column(0, kType), make_constant(constant, kType)});
  filter.comparison = comparison;
  return {.root = {.operation = ScanOperator{.storage_id = storage_id, .filters = {filter}},
                   .estimated_row_count = row_count}};
}

double find_milliseconds(const CostHistory& history, uint64_t shape) {
  return std::chrono::duration<double, std::milli>(
             history.find_time(shape).value_or(milliseconds(0)))
      .count();
}

TEST(CostHistoryTest, ShapeIgnoresOnlyConstantsOfSimilarSelectivity) {
  const uint64_t shape = hash_plan_shape(make_scan_plan(1, Comparison::kLess, 5, 300));
  EXPECT_EQ(hash_plan_shape(make_scan_plan(1, Comparison::kLess, 6, 400)), shape);
  EXPECT_NE(hash_plan_shape(make_scan_plan(1, Comparison::kLess, 6, 4000)), shape);
  EXPECT_NE(hash_plan_shape(make_scan_plan(1, Comparison::kEqual, 5, 300)), shape);
  EXPECT_NE(hash_plan_shape(make_scan_plan(2, Comparison::kLess, 5, 300)), shape);
}

TEST(CostHistoryTest, AverageDampsAnOutlierAndFollowsALastingChange) {
  const auto history = std::make_unique<CostHistory>();
  history->record_time(7, milliseconds(1), false);
  history->record_time(7, milliseconds(81), false);
  EXPECT_NEAR(find_milliseconds(*history, 7), 3, 0.01);
  for (int index = 0; index < 20; ++index) history->record_time(7, milliseconds(1000), false);
  EXPECT_GT(find_milliseconds(*history, 7), 900);
}

TEST(CostHistoryTest, StoppedQueryNeverMakesItsShapeCheaper) {
  const auto history = std::make_unique<CostHistory>();
  history->record_time(7, milliseconds(1), true);
  EXPECT_FALSE(history->find_time(7));
  history->record_time(7, milliseconds(100), false);
  history->record_time(7, milliseconds(1), true);
  EXPECT_NEAR(find_milliseconds(*history, 7), 100, 0.1);
  history->record_time(7, milliseconds(1600), true);
  EXPECT_NEAR(find_milliseconds(*history, 7), 200, 0.1);
}

TEST(CostHistoryTest, RecurringShapeOutlastsManyOthers) {
  const auto history = std::make_unique<CostHistory>();
  int miss_count = 0;
  for (uint64_t index = 1; index <= 100'000; ++index) {
    history->record_time(hash_integer(index), std::chrono::nanoseconds(index), false);
    if (index % 100 != 0) continue;
    miss_count += !history->find_time(7);
    history->record_time(7, milliseconds(1), false);
  }
  EXPECT_LT(miss_count, 20);
}

}  // namespace
}  // namespace mpp

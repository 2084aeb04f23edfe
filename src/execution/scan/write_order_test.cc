#include "execution/scan/write_order.h"

#include <gtest/gtest.h>

namespace mpp {
namespace {

constexpr ColumnNumber kDayColumn = 5;

// Returns the order of three segments, for a plan that writes through `operation` to a table that
// is sorted by `sorted_column_id`. The scan emits the day as column 0.
std::vector<int64_t> list_last_days(decltype(PlanNode::operation) operation,
                                    ColumnId sorted_column_id) {
  const ScanOperator scan{.columns = {{0, {.column_number = kDayColumn}}}};
  const WriteOperator write{.schema = {.columns = {{.column_number = 1}}, .order_by = {1}},
                            .columns = {sorted_column_id}};
  QueryPlan plan;
  plan.root = {ExchangeOperator{}, {{write, {{std::move(operation), {{scan}}}}}}};
  const PlanNode& scan_node = plan.root.children[0].children[0].children[0];

  const std::vector<ColumnBounds> bounds = {
      {kDayColumn, {0, 30}}, {kDayColumn, {5, 10}}, {kDayColumn, {11, 20}}};
  std::vector<ScanSegment> segments;
  for (const ColumnBounds& each : bounds) segments.push_back({.bounds = {&each, 1}});
  std::vector<int64_t> days;
  for (const ScanSegment& segment :
       sort_segments_for_write(plan, std::get<ScanOperator>(scan_node.operation), segments))
    days.push_back(segment.bounds[0].range.max);
  return days;
}

TEST(WriteOrderTest, SegmentsAreSortedOnlyIfTheOrderReachesTheTarget) {
  const std::vector<int64_t> sorted_days = {10, 20, 30};
  const std::vector<int64_t> stored_days = {30, 10, 20};
  const ProjectOperator renaming{{{1, {.kind = ExpressionKind::kColumn, .column_id = 0}}}};
  EXPECT_EQ(list_last_days(ExchangeOperator{}, 0), sorted_days);
  EXPECT_EQ(list_last_days(renaming, 1), sorted_days);
  EXPECT_EQ(list_last_days(ProjectOperator{{{1, {}}}}, 1), stored_days);
  EXPECT_EQ(list_last_days(SortOperator{}, 0), stored_days);
}

}  // namespace
}  // namespace mpp

#include "storage/table/compaction.h"

#include <gtest/gtest.h>

#include "common/hash.h"
#include "common/serialization.h"

namespace mpp {
namespace {

constexpr size_t kThreadCount = 8;
constexpr uint32_t kSegmentRowCount = 20'000;
constexpr ColumnNumber kColumnCount = 6;

class CompactionTest : public testing::Test {
 protected:
  // Returns a plan that interleaves the rows of `segment_count` segments.
  MergePlan make_plan(size_t segment_count) {
    MergePlan plan{.design = {.order_by = {1}}, .output_count = segment_count};
    for (size_t index = 0; index < segment_count; ++index) {
      NumberedRows rows{.batch = {.row_count = kSegmentRowCount}};
      for (ColumnNumber column_number = 1; column_number <= kColumnCount; ++column_number) {
        Vector column = make_flat_vector(TypeId::kInt64, kSegmentRowCount);
        std::generate_n(column.get_values<int64_t>(), kSegmentRowCount,
                        [this] { return hash_integer(++seed_) % 1000; });
        rows.add_column(column_number, std::move(column));
      }
      assign_row_ids(rows, static_cast<RowId>(1 + index * kSegmentRowCount));
      plan.inputs.push_back({index, serial_builder_.build_segment(1, rows, plan.design)});
    }
    return plan;
  }

  uint64_t seed_ = 0;
  SegmentFiles files_{{.directory = testing::TempDir()}};
  SegmentBuilder serial_builder_{files_, UINT32_MAX};
  ParallelRunner column_runner_{"column", kThreadCount, kThreadCount};
  ParallelRunner part_runner_{"part", kThreadCount, kThreadCount / 2};
  SegmentBuilder parallel_builder_{files_, UINT32_MAX, UINT64_MAX, column_runner_};
};

TEST_F(CompactionTest, OutputsDoNotDependOnThreadCount) {
  const MergePlan plan = make_plan(6);
  const std::vector<MergedSegment> expected = execute_merge(plan, serial_builder_);
  const std::vector<MergedSegment> actual = execute_merge(plan, parallel_builder_, part_runner_);
  ASSERT_EQ(expected.size(), plan.output_count);
  ASSERT_EQ(actual.size(), plan.output_count);
  for (size_t index = 0; index < expected.size(); ++index) {
    ASSERT_FALSE(expected[index].stored->record_bytes.empty());
    EXPECT_TRUE(actual[index].stored->record_bytes == expected[index].stored->record_bytes);
    EXPECT_EQ(serialize(actual[index].stored->metadata),
              serialize(expected[index].stored->metadata));
    const auto get_positions = &MergedSegment::Input::new_positions;
    EXPECT_TRUE(std::ranges::equal(actual[index].inputs, expected[index].inputs, {}, get_positions,
                                   get_positions));
  }
}

TEST_F(CompactionTest, ErrorInOnePartFailsTheMerge) {
  const MergePlan plan = make_plan(6);
  std::atomic<size_t> part_count = 0;
  const auto fail_third_part = [&](absl::FunctionRef<void()> build_part) {
    if (++part_count == 3) throw Error(sqlstate::kDiskFull, "injected failure");
    build_part();
  };
  EXPECT_THROW(execute_merge(plan, parallel_builder_, part_runner_, fail_third_part), Error);
}

}  // namespace
}  // namespace mpp

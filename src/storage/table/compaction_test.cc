#include "storage/table/compaction.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "common/hash.h"
#include "common/serialization.h"
#include "storage/files/row_id_file.h"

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
  SegmentFiles files_{
      {.directory = testing::TempDir(),
       .incarnation = static_cast<uint64_t>(getpid()),
       .release_file = [this](const std::string& name) { files_.remove_file(name); }}};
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

TEST_F(CompactionTest, ReorderedOriginsShareTheBytesOfEqualRowIds) {
  MergePlan plan = make_plan(4);
  plan.output_count = 1;
  const auto stored = execute_merge(plan, serial_builder_).at(0).stored;
  const Segment& segment = *stored->segment;
  NumberedRows rows_without_origins{.batch = {.row_count = segment.get_row_count()}};
  for (const ColumnSchema& column : segment.get_columns()) {
    if (column.column_number != kOriginColumn)
      rows_without_origins.add_column(column.column_number, segment.read_column(column));
  }
  constexpr size_t kColumnEntryBytes = 3;
  EXPECT_EQ(stored->metadata.byte_count,
            kColumnEntryBytes + encode_segment(rows_without_origins.column_numbers,
                                               rows_without_origins.batch, {&kRowIdColumn, 1})
                                    .size());
  const std::vector<RowId> row_ids = read_row_ids(segment);
  for (uint32_t position = 0; position < row_ids.size(); position += 997) {
    EXPECT_EQ(segment.find_rows(get_hidden_column(kOriginColumn),
                                make_row_id_vector({&row_ids[position], 1})),
              std::vector{position});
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

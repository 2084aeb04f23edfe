#include "storage/table/key_ranges.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "common/hash.h"
#include "storage/table/compaction.h"

namespace mpp {
namespace {

constexpr uint32_t kSegmentRowCount = 280'000;
constexpr int64_t kDaysPerSegment = 10;
constexpr ColumnNumber kDayColumn = 1;
constexpr ColumnNumber kKeyColumn = 2;

class KeyRangesTest : public testing::Test {
 protected:
  // Commits a segment of the next days, in which row id i has the key `get_key(i)`.
  void insert_segment(absl::FunctionRef<int64_t(RowId)> get_key) {
    const RowId first_row_id = table_.allocate_row_ids(kSegmentRowCount);
    Vector days = make_flat_vector(TypeId::kInt64, kSegmentRowCount);
    Vector keys = make_flat_vector(TypeId::kInt64, kSegmentRowCount);
    for (uint32_t row = 0; row < kSegmentRowCount; ++row) {
      days.get_values<int64_t>()[row] = (first_row_id + row) * kDaysPerSegment / kSegmentRowCount;
      keys.get_values<int64_t>()[row] = get_key(first_row_id + row);
    }
    NumberedRows rows{{kDayColumn, kKeyColumn}, {{days, keys}, kSegmentRowCount}};
    assign_row_ids(rows, first_row_id);
    const Gxid gxid = next_gxid_++;
    table_.add_writer(gxid);
    table_.insert_segment(
        {.gxid = gxid},
        builder_.build_segment(
            1, rows, {.order_by = {kDayColumn, kKeyColumn}, .distribution_columns = {kKeyColumn}}));
    table_.prepare(gxid);
    table_.commit(gxid);
  }

  // Returns the number of merges.
  int compact_table() {
    int merge_count = 0;
    while (const auto plan = plan_merge(table_, {.size = MergeSize::kLarge})) {
      EXPECT_TRUE(table_.install_merged_segments(execute_merge(*plan, builder_)));
      ++merge_count;
    }
    return merge_count;
  }

  SegmentFiles files_{
      {.directory = testing::TempDir(),
       .incarnation = static_cast<uint64_t>(getpid()),
       .release_file = [this](const std::string& name) { files_.remove_file(name); }}};
  SegmentBuilder builder_{files_, UINT32_MAX};
  RecordLog log_;
  Table table_{{.storage_id = 1}, log_};
  Gxid next_gxid_ = 100;
};

TEST_F(KeyRangesTest, EightSegmentsWithManyRecurringKeysAreDividedOnce) {
  // One key has a fifth of the rows.
  const auto get_key = [](RowId row_id) {
    return row_id % 5 == 0 ? 7 : static_cast<int64_t>(hash_integer(row_id) % 200'000);
  };
  for (size_t index = 0; index < kKeyRangeCount; ++index) {
    EXPECT_EQ(compact_table(), 0);
    insert_segment(get_key);
  }
  EXPECT_EQ(compact_table(), 1);

  std::vector<bool> is_row_found(1 + kKeyRangeCount * kSegmentRowCount);
  std::set<int64_t> first_hashes;
  for (const auto& [segment_id, segment] : table_.get_segments()) {
    const IntegerRange hash_range = get_key_hash_range(segment.stored->metadata);
    EXPECT_EQ(get_span(hash_range), UINT32_MAX / kKeyRangeCount);
    first_hashes.insert(hash_range.min);
    const Vector keys = segment.stored->segment->read_column({kKeyColumn});
    ASSERT_TRUE(keys.dictionary);
    EXPECT_LT(keys.dictionary->row_count, 30'000);
    const Vector flat_keys = flatten_vector(keys);
    const Vector row_ids = segment.stored->segment->read_column(get_hidden_column(kRowIdColumn));
    for (uint32_t row = 0; row < keys.row_count; ++row) {
      const RowId row_id = row_ids.get_values<RowId>()[row];
      ASSERT_EQ(flat_keys.get_values<int64_t>()[row], get_key(row_id));
      ASSERT_FALSE(is_row_found.at(row_id));
      is_row_found[row_id] = true;
    }
  }
  EXPECT_EQ(first_hashes.size(), kKeyRangeCount);
  EXPECT_EQ(std::ranges::count(is_row_found, true), kKeyRangeCount * kSegmentRowCount);
}

TEST_F(KeyRangesTest, KeysThatDoNotRecurNeedNoDivision) {
  insert_segment([](RowId row_id) { return static_cast<int64_t>(hash_integer(row_id / 2) >> 1); });
  EXPECT_FALSE(needs_key_division(table_.get_segments().begin()->second.stored->metadata));
}

}  // namespace
}  // namespace mpp

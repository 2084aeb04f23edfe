#include "engine/store/row_lookup.h"

#include <gtest/gtest.h>

#include <numeric>

#include "storage/encoding/encoded_column.h"

namespace mpp {
namespace {

TEST(RowLookupTest, OnlyABulkLookupFindsTheRunsOfAnIndexedSegment) {
  constexpr uint32_t kRowCount = 1 << 18;
  constexpr uint32_t kRunLength = 16;
  std::vector<RowId> row_ids;
  for (RowId position = 0; position < kRowCount; ++position)
    row_ids.push_back(1 + position + position / kRunLength % 4 * kRowCount);
  const Batch rows{{make_row_id_vector(row_ids)}, kRowCount};
  const StoredSegment stored{
      {.row_count = kRowCount,
       .min_row_id = row_ids.front(),
       .max_row_id = row_ids.back(),
       .has_consecutive_row_ids = false},
      Segment::from_bytes(encode_segment({&kRowIdColumn, 1}, rows, {&kRowIdColumn, 1}))};
  ASSERT_NE(stored.segment->find_column({kRowIdColumn})->get_index(), nullptr);
  for (const int row_id_count : {1, 2000}) {
    std::vector<uint32_t> expected_positions(row_id_count);
    std::iota(expected_positions.begin(), expected_positions.end(), kRowCount - row_id_count);
    const RowIdSet row_id_set({row_ids.end() - row_id_count, row_ids.end()});
    EXPECT_EQ(row_id_set.find_by_row_id(stored), expected_positions);
    EXPECT_EQ(stored.row_id_runs.find() != nullptr, row_id_count > 1);
  }
}

}  // namespace
}  // namespace mpp

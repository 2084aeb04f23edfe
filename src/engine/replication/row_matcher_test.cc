#include "engine/replication/row_matcher.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace mpp {
namespace {

StoredSegment make_segment(const std::vector<RowId>& row_ids, bool is_consecutive = false) {
  const Batch rows{{make_row_id_vector(row_ids)}, static_cast<uint32_t>(row_ids.size())};
  const std::vector<ColumnNumber> columns = {kRowIdColumn, kOriginColumn};
  return {{.row_count = rows.row_count,
           .min_row_id = std::ranges::min(row_ids),
           .max_row_id = std::ranges::max(row_ids),
           .has_consecutive_row_ids = is_consecutive},
          Segment::from_bytes(
              encode_segment(columns, {{rows.columns[0], rows.columns[0]}, rows.row_count}, {}))};
}

TEST(RowMatcherTest, FindsExactlyTheCommonRows) {
  constexpr RowId kLocalRowCount = 20'000;
  std::mt19937 generator(1);
  // The merged segments cover a search, a scan, and ids that are equal modulo the filter's size.
  for (const size_t merged_count : {1, 30, 300, 30'000}) {
    for (const bool is_consecutive : {false, true}) {
      std::vector<RowId> merged_ids(2 * kLocalRowCount);
      std::iota(merged_ids.begin(), merged_ids.end(), 1);
      std::vector<RowId> local_ids(merged_ids.begin() + 500,
                                   merged_ids.begin() + 500 + kLocalRowCount);
      if (!is_consecutive) std::ranges::shuffle(local_ids, generator);
      std::ranges::shuffle(merged_ids, generator);
      merged_ids.resize(merged_count);

      std::vector<int64_t> merged_positions(2 * kLocalRowCount + 1, -1);
      for (uint32_t position = 0; position < merged_count; ++position)
        merged_positions[merged_ids[position]] = position;
      std::vector<std::pair<int64_t, int64_t>> expected;
      for (int64_t position = 0; position < kLocalRowCount; ++position) {
        if (merged_positions[local_ids[position]] >= 0)
          expected.emplace_back(position, merged_positions[local_ids[position]]);
      }
      std::vector<std::pair<int64_t, int64_t>> actual;
      const RowMatcher matcher(make_segment(merged_ids));
      for (const RowMatch& match : matcher.match_rows(make_segment(local_ids, is_consecutive)))
        actual.emplace_back(match.position, match.merged_position);
      EXPECT_EQ(actual, expected) << "merged_count=" << merged_count;
    }
  }
}

}  // namespace
}  // namespace mpp

#include "storage/table/row_id_runs.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "storage/table/segment_builder.h"

namespace mpp {
namespace {

TEST(RowIdRunsTest, FindsTheSameRowsAsASearchOfTheColumn) {
  std::mt19937 random(1);
  std::vector<RowId> run_numbers(300);
  std::iota(run_numbers.begin(), run_numbers.end(), 1);
  std::ranges::shuffle(run_numbers, random);
  std::vector<RowId> row_ids;
  for (const RowId number : run_numbers) {
    const size_t row_count = 1 + random() % 100;
    row_ids.resize(row_ids.size() + row_count);
    std::iota(row_ids.end() - static_cast<ptrdiff_t>(row_count), row_ids.end(), number * 100);
  }
  const Vector column = make_row_id_vector(row_ids);
  const auto segment =
      Segment::from_bytes(encode_segment({&kRowIdColumn, 1}, {{column}, column.row_count}, {}));
  const RowIdRuns runs(*segment);
  ASSERT_TRUE(runs.is_usable());
  for (RowId row_id = 0; row_id < 30'200; row_id += 7) {
    const RowId keys[] = {row_id, row_id + 1000};
    ASSERT_EQ(runs.find_positions(keys),
              segment->find_rows({kRowIdColumn}, make_row_id_vector(keys)));
  }
}

}  // namespace
}  // namespace mpp

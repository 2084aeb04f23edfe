#include "execution/scan/deleted_rows.h"

#include <gmock/gmock.h>

#include <random>

namespace mpp {
namespace {

TEST(DeletedRowsTest, RemovesThePositionsOfEveryKindOfContainer) {
  constexpr uint32_t kGroupCount = 32;
  constexpr uint32_t kContainerRowCount = 1 << 16;
  std::mt19937 random(1);
  // The four containers are an array, absent, a bitset and runs.
  roaring::Roaring deleted;
  for (int count = 0; count < 2000; ++count) deleted.add(random() % kContainerRowCount);
  for (int count = 0; count < 30000; ++count) {
    deleted.add(2 * kContainerRowCount + random() % kContainerRowCount);
  }
  for (int count = 0; count < 20; ++count) {
    const uint32_t begin = 3 * kContainerRowCount + random() % kContainerRowCount;
    deleted.addRange(begin, begin + 1 + random() % 4000);
  }
  deleted.runOptimize();
  for (uint32_t trial = 0; trial < 4 * kGroupCount; ++trial) {
    const uint32_t group_index = trial % kGroupCount;
    const uint32_t begin_word = trial < kGroupCount ? 0 : random() % 60;
    const uint32_t end_row = kRowGroupRowCount - (trial < kGroupCount ? 0 : random() % 4000);
    std::vector<uint32_t> expected_rows;
    for (uint32_t row = begin_word * 64; row < end_row; ++row) {
      if (!deleted.contains(group_index * kRowGroupRowCount + row)) expected_rows.push_back(row);
    }
    RowSelection selection;
    selection.select_range(begin_word, end_row);
    remove_deleted_rows(deleted, group_index, selection);
    ASSERT_THAT(selection.get_row_indexes(), testing::ElementsAreArray(expected_rows)) << trial;
  }
}

}  // namespace
}  // namespace mpp

#include "common/table_lookup.h"

#include <random>

#include "common/test_simd_targets.h"

namespace mpp {
namespace {

using TableLookupTest = SimdTargetTest;

TEST_P(TableLookupTest, EqualsScalarLoadsForEveryTableSize) {
  std::mt19937 random(1);
  for (uint32_t size = 1; size < 600; ++size) {
    for (const uint32_t value_count : {7, 255, 256, 100000}) {
      std::vector<uint32_t> table(size);
      for (uint32_t& element : table) element = random() % value_count;
      if (random() % 2 == 0) table[random() % size] = UINT32_MAX;
      std::vector<uint32_t> rows(random() % 1500);
      std::vector<uint32_t> expected;
      uint32_t expected_bits = 0;
      for (uint32_t& row : rows) {
        row = random() % size;
        expected_bits |= expected.emplace_back(table[row]);
      }
      ASSERT_EQ(look_up_rows(table, rows.data(), rows.size(), rows.data()), expected_bits) << size;
      ASSERT_EQ(rows, expected) << size;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, TableLookupTest, testing::ValuesIn(list_simd_targets()));

}  // namespace
}  // namespace mpp

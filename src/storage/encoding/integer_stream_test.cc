#include "storage/encoding/integer_stream.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "common/test_simd_targets.h"

namespace mpp {
namespace {

using IntegerStreamTest = SimdTargetTest;

// Returns values that mostly ascend or descend, with jumps and outliers.
std::vector<int64_t> draw_clustered_values(std::mt19937_64& random) {
  const uint64_t max_gap = uint64_t{1} << random() % 19;
  const int64_t factor = std::array<int64_t, 4>{1, 1, -1, 6}[random() % 4];
  int64_t value = std::array<int64_t, 3>{0, -5000, int64_t{1} << 50}[random() % 3];
  const bool has_outliers = random() % 3 != 0;
  std::vector<int64_t> values(kRowGroupRowCount - random() % 100);
  for (int64_t& element : values) {
    value += static_cast<int64_t>(1 + random() % max_gap);
    if (has_outliers && random() % 2000 == 0) value -= static_cast<int64_t>(max_gap * 500);
    // An outlier equals an ordinary value modulo 2^32.
    element = value * factor + (has_outliers && random() % 500 == 0 ? int64_t{3} << 32 : 0);
  }
  return values;
}

TEST_P(IntegerStreamTest, FiltersClusteredValuesBySparseKeys) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::vector<int64_t> values = draw_clustered_values(random);
    std::string bytes;
    encode_integers_with_bounds(values, bytes);
    bytes.append(kPackedPaddingBytes, 0);
    CompactReader reader(bytes, "test");
    const IntegerStream stream(reader, values.size());

    std::vector<int64_t> keys;
    const uint64_t key_count = 1024 << random() % 3;
    while (keys.size() < key_count) {
      const int64_t key = values[500 + random() % 7000];
      const bool is_outlier = std::abs(key - values[0]) > int64_t{2} << 32;
      keys.push_back(key - (is_outlier ? int64_t{3} << 32 : 0) + (random() % 2 == 0 ? 1 : 0));
    }
    const IntegerPredicate predicate = IntegerPredicate::from_values(keys);
    std::ranges::sort(keys);

    std::vector<uint32_t> rows;
    for (uint32_t row = random() % 200; row < values.size(); row += 1 + random() % (1 + seed % 8)) {
      rows.push_back(row);
    }
    RowSelection selection;
    selection.select_positions(rows);
    stream.filter(predicate, selection);
    const std::span<const uint16_t> actual_rows = selection.get_row_indexes();
    ASSERT_TRUE(std::ranges::includes(rows, actual_rows));
    for (const uint32_t row : rows) {
      const bool is_member = std::ranges::binary_search(keys, values[row]);
      if (is_member || predicate.is_exact()) {
        ASSERT_EQ(std::ranges::binary_search(actual_rows, row), is_member) << "row " << row;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, IntegerStreamTest, testing::ValuesIn(list_simd_targets()));

}  // namespace
}  // namespace mpp

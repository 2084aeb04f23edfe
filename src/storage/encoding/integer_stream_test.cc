#include "storage/encoding/integer_stream.h"

#include <algorithm>
#include <random>
#include <ranges>

#include "common/test_simd_targets.h"

namespace mpp {
namespace {

class IntegerStreamTest : public SimdTargetTest {
 protected:
  // Returns ascending or descending values, which differ by at most `max_step`.
  std::vector<int64_t> draw_sorted_values(int64_t max_step) {
    std::vector<int64_t> values(kRowGroupRowCount - random_() % 100);
    int64_t value = -1000 * max_step;
    for (int64_t& element : values) element = value += random_() % (max_step + 1);
    if (random_() % 2 == 0) std::ranges::reverse(values);
    return values;
  }

  std::vector<uint32_t> draw_rows(uint32_t row_count, uint32_t max_gap) {
    std::vector<uint32_t> rows;
    for (uint32_t row = random_() % 3 * 64; row < row_count; row += 1 + random_() % max_gap) {
      rows.push_back(row);
    }
    return rows;
  }

  std::mt19937 random_{1};
  RowSelection selection_;
};

TEST_P(IntegerStreamTest, DecodesAndFiltersSortedRuns) {
  // The last two steps give a span just below and just above 2^32.
  for (const int64_t max_step : {1, 7, 300, 1'000'000, 1'100'000}) {
    for (const uint32_t max_gap : {1, 2, 30, 200}) {
      SCOPED_TRACE(testing::Message() << "max_step " << max_step << ", max_gap " << max_gap);
      std::vector<int64_t> values = draw_sorted_values(max_step);
      std::ranges::rotate(values, values.begin() + random_() % values.size());
      std::string bytes;
      encode_integers_with_bounds(values, bytes);
      bytes.append(kPackedPaddingBytes, '\0');
      CompactReader reader(bytes, "test");
      const IntegerStream stream(reader, values.size());
      const std::vector<uint32_t> rows = draw_rows(values.size(), max_gap);

      selection_.select_positions(rows);
      std::vector<int64_t> decoded(rows.size() + kOutputPaddingCount);
      stream.decode(selection_, decoded.data());
      for (size_t index = 0; index < rows.size(); ++index) {
        ASSERT_EQ(decoded[index], values[rows[index]]);
      }

      const auto check_filter = [&](const IntegerPredicate& predicate, auto is_match) {
        std::vector<uint32_t> expected_rows = rows;
        std::erase_if(expected_rows, [&](uint32_t row) { return !is_match(values[row]); });
        selection_.select_positions(rows);
        stream.filter(predicate, selection_);
        EXPECT_TRUE(std::ranges::equal(selection_.get_row_indexes(), expected_rows));
      };
      check_filter(IntegerPredicate::from_range({-max_step, 2000 * max_step}),
                   [=](int64_t value) { return value >= -max_step && value <= 2000 * max_step; });
      std::vector<int64_t> keys;
      for (const uint32_t row : draw_rows(values.size(), 20)) keys.push_back(values[row]);
      std::ranges::sort(keys);
      const IntegerPredicate key_set = IntegerPredicate::from_values(keys);
      check_filter(key_set, [&](int64_t value) {
        uint8_t passes_bloom_filter = 0;
        if (key_set.get_kind() == IntegerPredicate::Kind::kBloom)
          key_set.test_values({&value, 1}, &passes_bloom_filter);
        return std::ranges::binary_search(keys, value) || passes_bloom_filter != 0;
      });
    }
  }
}

// Filters `selection` on the encoded `values`, and checks the remaining rows and their values.
void filter_and_check(std::span<const int64_t> values, const IntegerPredicate& predicate,
                      RowSelection& selection) {
  std::string bytes;
  encode_integers_with_bounds(values, bytes);
  bytes.append(kPackedPaddingBytes, '\0');
  CompactReader reader(bytes, "test");
  const IntegerStream stream(reader, values.size());
  std::vector<uint8_t> flags(values.size());
  predicate.test_values(values, flags.data());
  std::vector<uint32_t> expected_rows;
  std::vector<int64_t> expected_values;
  for (const uint32_t row : selection.get_row_indexes()) {
    if (flags[row] == 0) continue;
    expected_rows.push_back(row);
    expected_values.push_back(values[row]);
  }
  stream.filter(predicate, selection);
  ASSERT_TRUE(std::ranges::equal(selection.get_row_indexes(), expected_rows));
  if (selection.is_empty()) return;
  std::vector<int64_t> decoded(expected_rows.size() + kOutputPaddingCount);
  stream.decode(selection, decoded.data());
  decoded.resize(expected_rows.size());
  ASSERT_EQ(decoded, expected_values);
}

TEST_P(IntegerStreamTest, FiltersAndDecodesRangesOfRows) {
  for (int iteration = 0; iteration < 200; ++iteration) {
    SCOPED_TRACE(iteration);
    const uint32_t row_count = kRowGroupRowCount - random_() % 100;
    const uint32_t run_length = 100 + random_() % 3000;
    const int64_t step = 1 + random_() % 50;
    const int64_t max_value = int64_t{1} << (1 + random_() % 40);
    std::vector<int64_t> runs, ascending_values, random_values;
    for (uint32_t row = 0; row < row_count; ++row) {
      runs.push_back(row / run_length);
      ascending_values.push_back(row % run_length * step / 7);
      random_values.push_back(std::uniform_int_distribution<int64_t>(0, max_value)(random_));
    }
    std::vector<int64_t> run_keys{runs[random_() % row_count]};
    std::ranges::copy_if(std::views::iota(0, 82), std::back_inserter(run_keys),
                         [&](int /*key*/) { return random_() % 3 == 0; });
    const int64_t min_value = ascending_values[random_() % row_count];
    selection_.select_all(row_count);
    filter_and_check(runs, IntegerPredicate::from_values(run_keys), selection_);
    filter_and_check(ascending_values,
                     IntegerPredicate::from_range({min_value, min_value + 100 * step}), selection_);
    for (const int64_t divisor : {1, 2, 20}) {
      filter_and_check(random_values, IntegerPredicate::from_range({1, max_value / divisor}),
                       selection_);
    }
  }
}

TEST_P(IntegerStreamTest, TestsConstantAgainstLargeBloomFilter) {
  std::vector<int64_t> keys;
  for (int64_t index = 0; index < 5000; ++index) keys.push_back(index << 20);
  const IntegerPredicate predicate = IntegerPredicate::from_values(keys);
  for (const int64_t value : {keys[7], keys[7] + 1}) {
    selection_.select_all(100);
    filter_and_check(std::vector<int64_t>(100, value), predicate, selection_);
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, IntegerStreamTest, testing::ValuesIn(list_simd_targets()));

}  // namespace
}  // namespace mpp

// Compares the filters of each integer encoding with the values that it decodes.

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "common/test_simd_targets.h"
#include "storage/encoding/integer_stream.h"

namespace mpp {
namespace {

using Encoding = IntegerStream::Encoding;

class IntegerFilterTest : public SimdTargetTest {
 protected:
  // Returns a number of at most `bit_count` bits.
  uint64_t draw_bits(uint64_t bit_count) {
    return bit_count == 0 ? 0 : random_() >> (64 - bit_count);
  }

  // Most streams end with a short block, and some have distant values at the ends of their blocks.
  std::vector<int64_t> draw_values() {
    const uint64_t block_count = random_() % 8 == 0 ? kRowGroupWordCount - 1 : random_() % 12;
    const uint64_t last_row_count = 1 + random_() % (random_() % 2 == 0 ? 4 : 64);
    std::vector<uint64_t> codes(block_count * 64 + last_row_count);
    const uint64_t shape = random_() % 5;
    const uint64_t bit_count = random_() % 65;
    const uint64_t step = draw_bits(random_() % 48);
    for (uint64_t row = 0, code = 0; row < codes.size(); codes[row++] = code) {
      if (shape == 0) code = draw_bits(bit_count);
      if (shape == 1) code = row * step;
      if (shape == 2) code = row * step + draw_bits(bit_count / 4);
      if (shape == 3) code = row * -step + draw_bits(bit_count / 4);
      if (shape == 4 && random_() % 200 == 0) code = draw_bits(bit_count);
    }
    for (uint64_t count = random_() % 3; count > 0; --count) {
      const uint64_t rows[] = {codes.size() - 1, block_count * 64, random_() % codes.size()};
      const uint64_t distance = draw_bits(random_() % 2 == 0 ? 50 + random_() % 6 : bit_count);
      codes[rows[random_() % 3]] += random_() % 2 == 0 ? distance : -distance;
    }
    const uint64_t bases[] = {0, uint64_t{1} << 63, random_()};
    const uint64_t base = bases[random_() % 3];
    const uint64_t multiplier = random_() % 4 == 0 ? 1 + draw_bits(random_() % 30) : 1;
    std::vector<int64_t> values;
    for (const uint64_t code : codes)
      values.push_back(static_cast<int64_t>(base + code * multiplier));
    return values;
  }

  // Returns a stored value or its neighbor, half of the time from the last block.
  int64_t draw_key(std::span<const int64_t> values) {
    if (random_() % 2 == 0) values = values.subspan((values.size() - 1) / 64 * 64);
    return static_cast<int64_t>(values[random_() % values.size()] + random_() % 3 - 1);
  }

  IntervalSet draw_intervals(std::span<const int64_t> values) {
    const bool has_single_values = random_() % 2 == 0;
    IntervalSet intervals(random_() % 2 == 0 ? 1 : 1 + random_() % 20);
    for (IntegerRange& interval : intervals) {
      const int64_t first = draw_key(values);
      const int64_t second = has_single_values ? first : draw_key(values);
      interval = {std::min(first, second), std::max(first, second)};
    }
    intervals = merge_intervals(intervals);
    return random_() % 3 == 0 ? complement_intervals(intervals) : intervals;
  }

  void check_filter(const IntegerStream& stream, std::span<const int64_t> values) {
    const uint64_t row_period = std::array{1, 1, 3, 40}[random_() % 4];
    const IntervalSet intervals = draw_intervals(values);
    std::vector<uint32_t> rows, expected_rows;
    for (uint32_t row = 0; row < values.size(); ++row) {
      if (row + 1 < values.size() && random_() % row_period != 0) continue;
      rows.push_back(row);
      if (std::ranges::any_of(intervals, [&](IntegerRange interval) {
            return interval.min <= values[row] && values[row] <= interval.max;
          }))
        expected_rows.push_back(row);
    }
    selection_.select_positions(rows);
    std::vector<int64_t> decoded(rows.size() + kOutputPaddingCount);
    stream.decode(selection_, decoded.data());
    for (size_t index = 0; index < rows.size(); ++index) {
      ASSERT_EQ(decoded[index], values[rows[index]]);
      ASSERT_EQ(stream.get_value(rows[index]), decoded[index]);
    }
    stream.filter(IntegerPredicate::from_intervals(intervals), selection_);
    const auto actual_rows = selection_.get_row_indexes();
    ASSERT_EQ(std::vector<uint32_t>(actual_rows.begin(), actual_rows.end()), expected_rows);
  }

  std::mt19937_64 random_;
  RowSelection selection_;
};

Encoding read_encoding(std::string_view bytes) {
  CompactReader reader(bytes, "test");
  if (const IntegerRange bounds = reader.read_range(); bounds.min == bounds.max)
    return Encoding::kConstant;
  reader.read_varint();
  return static_cast<Encoding>(reader.read_byte());
}

TEST_P(IntegerFilterTest, SelectsExactlyTheRowsWhoseDecodedValuesMatch) {
  std::set<Encoding> encodings;
  for (uint64_t seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    random_.seed(seed);
    const std::vector<int64_t> values = draw_values();
    std::string bytes;
    encode_integers_with_bounds(values, bytes);
    bytes.append(kPackedPaddingBytes, '\0');
    encodings.insert(read_encoding(bytes));
    CompactReader reader(bytes, "test");
    const IntegerStream stream(reader, values.size());
    for (int count = 0; count < 6; ++count) check_filter(stream, values);
  }
  EXPECT_EQ(encodings.size(), static_cast<size_t>(Encoding::kConstant) + 1);
}

INSTANTIATE_TEST_SUITE_P(Targets, IntegerFilterTest, testing::ValuesIn(list_simd_targets()));

}  // namespace
}  // namespace mpp

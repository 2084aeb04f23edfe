#include "storage/encoding/packed_kernels.h"

#include <gmock/gmock.h>

#include <random>

#include "common/test_simd_targets.h"

namespace mpp {
namespace {

using testing::ElementsAreArray;

class PackedKernelsTest : public SimdTargetTest {
 protected:
  // Calls check(array, rows) for each bit width and for selections of each density.
  template <typename Check>
  void visit_cases(Check check) {
    std::vector<uint8_t> bytes(kRowGroupRowCount * 4 + kPackedPaddingBytes);
    for (uint8_t& byte : bytes) byte = random_();
    for (uint32_t bit_width = 1; bit_width <= kMaxNarrowBitWidth; ++bit_width) {
      for (const uint32_t rows_per_ten_selected : {10, 11, 20, 50, 120, 250, 500, 4000}) {
        SCOPED_TRACE(testing::Message() << "bit_width " << bit_width << ", rows_per_ten_selected "
                                        << rows_per_ten_selected);
        std::vector<uint32_t> rows = {static_cast<uint32_t>(random_() % 4 * 64)};
        for (uint32_t row = rows[0] + 1; row < kRowGroupRowCount; ++row) {
          if (random_() % rows_per_ten_selected < 10) rows.push_back(row);
        }
        selection_.select_positions(rows);
        check(PackedArray{bytes.data(), bit_width}, rows);
      }
    }
  }

  std::mt19937 random_{1};
  RowSelection selection_;
};

TEST_P(PackedKernelsTest, UnpacksTheSelectedRows) {
  visit_cases([&](PackedArray array, const std::vector<uint32_t>& rows) {
    const CodeMapping mapping{random_(), 1 + random_() % 2, array.get_code_mask() * 7 / 8};
    std::vector<uint32_t> codes(rows.size() + kOutputPaddingCount);
    std::vector<int64_t> values(rows.size() + kOutputPaddingCount);
    unpack_codes(array, selection_, codes.data());
    unpack_values(array, mapping, selection_, values.data());
    for (size_t index = 0; index < rows.size(); ++index) {
      ASSERT_EQ(codes[index], array.get_code(rows[index]));
      ASSERT_EQ(values[index], mapping.get_value(codes[index]));
    }
  });
}

TEST_P(PackedKernelsTest, FiltersByRangesAndBitmapsOfEverySize) {
  std::vector<uint32_t> bitmap(400);
  for (uint32_t& word : bitmap) word = random_();
  visit_cases([&](PackedArray array, const std::vector<uint32_t>& rows) {
    for (const uint32_t span : {0, 30, 127, 128, 511, 600, 1022, 1023, 2046, 2047, 9000}) {
      const uint32_t code = array.get_code(rows[random_() % rows.size()]);
      const uint32_t min_code = code - std::min<uint32_t>(code, random_() % (span + 1));
      const uint32_t max_code = std::min(array.get_code_mask(), uint64_t{min_code} + span);
      const uint32_t first_bit = random_() % 100;
      std::vector<uint32_t> range_rows;
      std::vector<uint32_t> bitmap_rows;
      for (const uint32_t row : rows) {
        if (array.get_code(row) < min_code || array.get_code(row) > max_code) continue;
        range_rows.push_back(row);
        const uint32_t bit = first_bit + array.get_code(row) - min_code;
        if ((bitmap[bit / 32] >> bit % 32 & 1) != 0) bitmap_rows.push_back(row);
      }
      selection_.select_positions(rows);
      filter_code_range(array, min_code, max_code, selection_);
      ASSERT_THAT(selection_.get_row_indexes(), ElementsAreArray(range_rows)) << span;
      selection_.select_positions(rows);
      filter_code_bitmap(array, min_code, max_code, bitmap.data(), first_bit, selection_);
      ASSERT_THAT(selection_.get_row_indexes(), ElementsAreArray(bitmap_rows)) << span;
    }
  });
}

TEST_P(PackedKernelsTest, ExpandsBlocksWithAnySlope) {
  visit_cases([&](PackedArray array, const std::vector<uint32_t>& /*rows*/) {
    const uint64_t slope = uint64_t{random_()} << 6 >> random_() % 38;
    const LinearBlock blocks[] = {{random_(), slope, array},
                                  {-uint64_t{random_()}, -slope, array},
                                  {random_(), slope, {array.data, 0}}};
    std::vector<uint32_t> codes(std::size(blocks) * 64);
    expand_blocks(blocks, codes.data());
    for (uint32_t row = 0; row < codes.size(); ++row) {
      const LinearBlock& block = blocks[row / 64];
      ASSERT_EQ(codes[row], static_cast<uint32_t>(block.get_line_value(row % 64) +
                                                  block.residuals.get_code(row % 64)));
    }
  });
}

TEST_P(PackedKernelsTest, RetainsTheSameRowsInTheWordsAndTheIndexes) {
  visit_cases([&](PackedArray /*array*/, const std::vector<uint32_t>& rows) {
    ASSERT_EQ(selection_.get_row_indexes().size(), rows.size());
    std::vector<uint8_t> flags(rows.size() + 64, 1);
    std::vector<uint32_t> expected_rows;
    for (size_t index = 0; index < rows.size(); ++index) {
      flags[index] = random_() % 2;
      if (flags[index] != 0) expected_rows.push_back(rows[index]);
    }
    selection_.retain_flags(flags.data());
    ASSERT_TRUE(std::ranges::equal(selection_.get_row_indexes(), expected_rows));
    selection_.finish_update();
    ASSERT_TRUE(std::ranges::equal(selection_.get_row_indexes(), expected_rows));
  });
}

INSTANTIATE_TEST_SUITE_P(Targets, PackedKernelsTest, testing::ValuesIn(list_simd_targets()));

}  // namespace
}  // namespace mpp

#include "common/table_lookup.h"

#include <array>
#include <cstring>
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

TEST_P(TableLookupTest, LooksUpKeysInElementsOfEveryWidth) {
  std::mt19937_64 random(1);
  for (size_t size = 1; size < 700; ++size) {
    const uint32_t element_byte_count = 1 << random() % 3;
    std::vector<uint8_t> bytes(size * element_byte_count + kKeyedTablePaddingBytes);
    for (uint8_t& byte : bytes) byte = random();
    const auto last_offset = static_cast<int64_t>(size - 1);
    const std::array first_keys{INT64_MIN, int64_t{-3}, int64_t{UINT32_MAX},
                                INT64_MAX - last_offset};
    const int64_t first_key = first_keys[random() % first_keys.size()];
    const auto min_offset = static_cast<int64_t>(random() % 2 == 0 ? 0 : random() % size);
    const KeyedTable table =
        KeyedTable{bytes.data(), element_byte_count, first_key, size}.restrict_keys(
            {first_key + min_offset, INT64_MAX});
    std::vector<int64_t> keys;
    std::vector<uint32_t> expected(random() % 100);
    std::vector<int64_t> expected_integers;
    for (uint32_t& element : expected) {
      const int64_t offset = min_offset + static_cast<int64_t>(random() % (size - min_offset));
      keys.push_back(first_key + offset);
      std::memcpy(&element, &bytes[offset * element_byte_count], element_byte_count);
      expected_integers.push_back(int64_t{element} - 5);
    }
    std::vector<uint32_t> elements(keys.size());
    look_up_keys(table, keys, elements.data());
    ASSERT_EQ(elements, expected) << size;
    std::vector<int64_t> integers(keys.size());
    look_up_keys(table, keys, -5, integers.data());
    ASSERT_EQ(integers, expected_integers) << size;
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, TableLookupTest, testing::ValuesIn(list_simd_targets()));

}  // namespace
}  // namespace mpp

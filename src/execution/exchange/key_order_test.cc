#include "execution/exchange/key_order.h"

#include <gtest/gtest.h>

#include <random>

#include "common/batch_codec.h"

namespace mpp {
namespace {

constexpr size_t kKeyIndexes[] = {0, 1};

// The columns are a narrow key, `keys`, and the row index.
Batch make_rows(const std::vector<Value>& keys) {
  std::vector<Value> narrow_keys;
  std::vector<Value> row_indexes;
  for (int64_t index = 0; index < std::ssize(keys); ++index) {
    narrow_keys.emplace_back(index % 3);
    row_indexes.emplace_back(index);
  }
  return {{make_vector(TypeId::kInt64, narrow_keys), make_vector(TypeId::kInt64, keys),
           make_vector(TypeId::kInt64, row_indexes)},
          static_cast<uint32_t>(keys.size())};
}

TEST(KeyOrder, PermutesRowsWithAnyKeys) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 200; ++iteration) {
    const uint64_t base = random();
    const uint64_t mask = ~uint64_t{0} >> random() % 64;
    std::vector<Value> keys(iteration % 50 == 0 ? 65'537 : 1 + random() % 1000);
    for (Value& key : keys) {
      if (iteration % 2 == 0 || random() % 8 > 0)
        key = static_cast<int64_t>(base + (random() & mask));
    }
    const Batch rows = order_rows_by_key(make_rows(keys), kKeyIndexes);
    ASSERT_EQ(rows.row_count, keys.size());
    std::vector<bool> is_seen(keys.size());
    for (uint32_t row = 0; row < rows.row_count; ++row) {
      const int64_t index = std::get<int64_t>(rows.columns[2].get_value(row));
      ASSERT_FALSE(is_seen.at(index));
      is_seen[index] = true;
      ASSERT_TRUE(rows.columns[0].get_value(row) == Value(index % 3));
      ASSERT_TRUE(rows.columns[1].get_value(row) == keys[index]);
    }
  }
}

TEST(KeyOrder, ShortensTheEncodingOfTheWidestKey) {
  std::mt19937_64 random(2);
  std::vector<Value> keys(1 << 12);
  for (Value& key : keys) key = static_cast<int64_t>(random() % (uint64_t{1} << 40));
  const Batch rows = order_rows_by_key(make_rows(keys), kKeyIndexes);
  std::string bytes;
  encode_batch({{rows.columns[1]}, rows.row_count}, bytes);
  EXPECT_LT(8.0 * static_cast<double>(bytes.size()) / rows.row_count, 40 - 12 + 4);
}

}  // namespace
}  // namespace mpp

#include "execution/exchange/key_order.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

#include "common/batch_codec.h"
#include "execution/exchange/row_splitter.h"

namespace mpp {
namespace {

constexpr size_t kKeyIndexes[] = {0, 1};
// Set in the odd row indexes, so that their column is not clustered.
constexpr int kScatterBit = 20;

// The columns are a narrow key, `keys`, and the row index.
Batch make_rows(const std::vector<Value>& keys) {
  std::vector<Value> narrow_keys;
  std::vector<Value> row_indexes;
  for (int64_t index = 0; index < std::ssize(keys); ++index) {
    narrow_keys.emplace_back(index % 3);
    row_indexes.emplace_back(index + (index % 2 << kScatterBit));
  }
  return {{make_vector(TypeId::kInt64, narrow_keys), make_vector(TypeId::kInt64, keys),
           make_vector(TypeId::kInt64, row_indexes)},
          static_cast<uint32_t>(keys.size())};
}

// Row i belongs to partition i % `partition_count`.
std::vector<Batch> split_in_key_order(const std::vector<Value>& keys, size_t partition_count) {
  const Batch rows = make_rows(keys);
  std::vector<uint64_t> partition_indexes(keys.size());
  for (size_t index = 0; index < keys.size(); ++index)
    partition_indexes[index] = index % partition_count;
  return split_permuted_rows(
      rows, partition_in_key_order(partition_indexes, partition_count, rows, kKeyIndexes));
}

TEST(KeyOrder, KeepsEachRowInItsPartition) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 200; ++iteration) {
    const uint64_t base = random();
    const uint64_t mask = ~uint64_t{0} >> random() % 64;
    std::vector<Value> keys(1 + random() % 2000);
    for (Value& key : keys) {
      if (iteration % 2 == 0 || random() % 8 > 0)
        key = static_cast<int64_t>(base + (random() & mask));
    }
    const size_t partition_count = 1 + random() % 12;
    const std::vector<Batch> parts = split_in_key_order(keys, partition_count);
    ASSERT_EQ(parts.size(), partition_count);
    std::vector<int> counts(keys.size());
    for (const Batch& rows : parts) {
      for (uint32_t row = 0; row < rows.row_count; ++row) {
        const int64_t index =
            std::get<int64_t>(rows.columns[2].get_value(row)) % (1 << kScatterBit);
        ++counts.at(index);
        ASSERT_EQ(index % partition_count, &rows - parts.data());
        ASSERT_TRUE(rows.columns[0].get_value(row) == Value(index % 3));
        ASSERT_TRUE(rows.columns[1].get_value(row) == keys[index]);
      }
    }
    ASSERT_EQ(counts, std::vector(keys.size(), 1));
  }
}

TEST(KeyOrder, ShortensTheEncodingOfTheWidestKey) {
  std::mt19937_64 random(2);
  std::vector<Value> keys(1 << 14);
  for (Value& key : keys) key = static_cast<int64_t>(random() % (uint64_t{1} << 40));
  const Batch rows = split_in_key_order(keys, 4)[1];
  std::string bytes;
  encode_batch({{rows.columns[1]}, rows.row_count}, bytes);
  EXPECT_LT(8.0 * static_cast<double>(bytes.size()) / rows.row_count, 40 - 12 + 4.5);
}

TEST(KeyOrder, KeepsTheOrderOfAClusteredColumn) {
  std::mt19937_64 random(3);
  std::vector<Value> keys;
  std::vector<Value> ids;
  for (int64_t id = 0; id < 4000; ++id) {
    keys.emplace_back(static_cast<int64_t>(random()));
    ids.emplace_back(id);
  }
  const Batch rows{{make_vector(TypeId::kInt64, keys), make_vector(TypeId::kInt64, ids)}, 4000};
  const RowPartitions partitions = partition_in_key_order(std::vector<uint64_t>(rows.row_count), 1,
                                                          rows, std::array<size_t, 1>{0});
  EXPECT_EQ(partitions.get_rows(0).size(), rows.row_count);
  EXPECT_TRUE(std::ranges::is_sorted(partitions.get_rows(0)));
}

}  // namespace
}  // namespace mpp

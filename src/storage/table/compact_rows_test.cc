#include "storage/table/compact_rows.h"

#include <gtest/gtest.h>

#include "common/random_vectors.h"
#include "common/vector_builder.h"

namespace mpp {
namespace {

// NaN must equal itself.
Value get_comparable_value(const Vector& vector, uint32_t row) {
  const Value value = vector.get_value(row);
  const auto* number = std::get_if<double>(&value);
  return number != nullptr ? std::bit_cast<int64_t>(*number) : value;
}

TEST(CompactRowsTest, ReturnsTheRowsThatABatchBuilderReturns) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 100; ++round) {
    CompactRows rows(kRandomTypeIds);
    BatchBuilder builder(kRandomTypeIds);
    for (uint64_t batch_count = 1 + random() % 5; batch_count > 0; --batch_count) {
      Batch batch{.row_count = static_cast<uint32_t>(1 + random() % 200)};
      for (const TypeId type_id : kRandomTypeIds) {
        batch.columns.push_back(make_random_vector(random, type_id, batch.row_count));
      }
      rows.append_batch(batch,
                        random() % 2 == 0 ? CompactRows::prepare_columns(batch).get() : nullptr);
      builder.append_batch(batch);
    }
    const Batch expected = builder.finish();
    for (size_t index = 0; index < expected.columns.size(); ++index) {
      const Vector column = rows.read_column(index);
      ASSERT_EQ(column.row_count, expected.row_count);
      for (uint32_t row = 0; row < column.row_count; ++row) {
        ASSERT_TRUE(get_comparable_value(column, row) ==
                    get_comparable_value(expected.columns[index], row))
            << "round " << round << ", column " << index << ", row " << row;
      }
    }
  }
}

TEST(CompactRowsTest, StoresADictionaryOfSeveralBatchesOnce) {
  const std::vector<Value> entries{"first", Value(), "second", "third"};
  const auto dictionary = std::make_shared<const Vector>(make_vector(TypeId::kText, entries));
  CompactRows rows(std::vector{TypeId::kText});
  constexpr uint32_t kRowCount = 40;
  for (uint32_t row = 0; row < kRowCount; ++row) {
    const auto codes = allocate_array<uint32_t>(1);
    codes[0] = row % entries.size();
    rows.append_batch({{make_dictionary_vector(dictionary, codes, 1)}, 1});
  }
  const Vector column = rows.read_column(0);
  ASSERT_EQ(column.layout, Layout::kDictionary);
  EXPECT_LE(column.dictionary->row_count, 3 * entries.size());
  for (uint32_t row = 0; row < kRowCount; ++row) {
    EXPECT_TRUE(column.get_value(row) == entries[row % entries.size()]) << "row " << row;
  }
}

TEST(CompactRowsTest, StoresADictionaryAgainAfterAPreparedBatch) {
  const auto dictionary =
      std::make_shared<const Vector>(make_vector(TypeId::kText, std::vector<Value>{"entry"}));
  const auto codes = allocate_array<uint32_t>(1);
  codes[0] = 0;
  const Batch dictionary_batch{{make_dictionary_vector(dictionary, codes, 1)}, 1};
  const Batch flat_batch{{make_vector(TypeId::kText, std::vector<Value>{"flat"})}, 1};
  CompactRows rows(std::vector{TypeId::kText});
  CompactRows unprepared_rows(std::vector{TypeId::kText});
  for (const Batch& batch : {dictionary_batch, flat_batch, dictionary_batch}) {
    rows.append_batch(batch, CompactRows::prepare_columns(batch).get());
    unprepared_rows.append_batch(batch);
    EXPECT_TRUE(rows.read_column(0).get_value(rows.get_row_count() - 1) ==
                batch.columns[0].get_value(0));
  }
  EXPECT_EQ(rows.get_byte_count(), unprepared_rows.get_byte_count());
}

}  // namespace
}  // namespace mpp

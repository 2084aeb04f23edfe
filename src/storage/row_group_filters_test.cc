#include "storage/row_group_filters.h"

#include <gtest/gtest.h>

#include "common/hash.h"
#include "storage/encoding/encoded_column.h"

namespace mpp {
namespace {

constexpr ColumnNumber kColumnNumber = 1;
constexpr uint32_t kGroupCount = 20;
constexpr uint32_t kRowCount = kGroupCount * kRowGroupRowCount - 100;

TEST(RowGroupFiltersTest, FindsTheGroupOfEachValueAndFewOthers) {
  for (const TypeId type_id : {TypeId::kInt64, TypeId::kText}) {
    std::vector<Value> values;
    for (uint32_t row = 0; row < kRowCount; ++row) {
      const auto number = static_cast<int64_t>(hash_integer(row + 1) >> 20);
      values.push_back(row % 1000 == 0            ? Value()
                       : type_id == TypeId::kText ? Value(std::to_string(number))
                                                  : Value(number));
    }
    const Vector column = make_vector(type_id, values);
    const auto segment =
        Segment::from_bytes(encode_segment({&kColumnNumber, 1}, {{column}, kRowCount}, {}));
    EXPECT_EQ(RowGroupFilters::find(*segment, kColumnNumber), nullptr);
    RowGroupFilters::open(*segment, kColumnNumber)
        ->build(*segment->find_column({kColumnNumber, {type_id}}));
    const auto filters = RowGroupFilters::find(*segment, kColumnNumber);
    ASSERT_TRUE(filters && filters->is_built());

    std::vector<uint64_t> hashes(kRowCount);
    hash_keys({&column, 1}, hashes);
    size_t false_positive_count = 0;
    for (uint32_t row = 0; row < kRowCount; ++row) {
      const RowGroupSet groups = filters->find_groups({&hashes[row], 1});
      ASSERT_TRUE(groups[row / kRowGroupRowCount]) << "row " << row;
      false_positive_count += groups.count() - 1;
    }
    EXPECT_LT(false_positive_count, kRowCount * kGroupCount / 50);
  }
}

}  // namespace
}  // namespace mpp

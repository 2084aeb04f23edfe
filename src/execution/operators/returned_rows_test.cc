#include "execution/operators/returned_rows.h"

#include <gtest/gtest.h>

#include <random>

#include "execution/runtime/test_plans.h"

namespace mpp {
namespace {

TEST(ReturnedRowsTest, InterruptedAttemptsTogetherReturnEachRowOnce) {
  constexpr uint32_t kRowCount = 3000;
  constexpr uint32_t kRowsPerBatch = 50;
  std::mt19937 generator(1);
  std::vector<Value> numbers;
  std::vector<Value> strings;
  for (uint32_t row = 0; row < kRowCount; ++row) {
    numbers.push_back(generator() % 9 == 0 ? Value()
                                           : Value(static_cast<int64_t>(generator() % 30)));
    strings.push_back(generator() % 9 == 0 ? Value() : Value(std::string(generator() % 30, 'x')));
  }
  const Batch all_rows{{make_vector(TypeId::kInt64, numbers), make_vector(TypeId::kText, strings)},
                       kRowCount};
  std::vector<uint32_t> order(kRowCount);
  std::iota(order.begin(), order.end(), 0);
  ReturnedRows returned_rows(size_t{1} << 20);
  std::vector<Batch> result;
  for (const size_t returned_batch_count : {3U, 25U, kRowCount / kRowsPerBatch}) {
    std::ranges::shuffle(order, generator);
    returned_rows.start_matching();
    std::vector<Batch> new_batches;
    for (uint32_t offset = 0; offset < kRowCount; offset += kRowsPerBatch) {
      new_batches.push_back(returned_rows.remove_matching_rows(
          select_rows(all_rows, std::span(order).subspan(offset, kRowsPerBatch))));
    }
    ASSERT_FALSE(returned_rows.has_unmatched_rows());
    for (const Batch& batch : std::span(new_batches).first(returned_batch_count)) {
      returned_rows.add_rows(result.emplace_back(batch));
    }
  }
  EXPECT_EQ(format_sorted_rows(get_rows(result)), format_sorted_rows(get_rows({&all_rows, 1})));
}

TEST(ReturnedRowsTest, EqualValuesWithDifferentBitsDoNotMatch) {
  ReturnedRows returned_rows(100);
  returned_rows.add_rows({{make_constant_vector(TypeId::kFloat64, 0.0, 1)}, 1});
  returned_rows.start_matching();
  returned_rows.remove_matching_rows({{make_constant_vector(TypeId::kFloat64, -0.0, 1)}, 1});
  EXPECT_TRUE(returned_rows.has_unmatched_rows());
}

}  // namespace
}  // namespace mpp

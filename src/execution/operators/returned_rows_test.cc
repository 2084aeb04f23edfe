#include "execution/operators/returned_rows.h"

#include <gtest/gtest.h>

#include <random>

#include "execution/runtime/test_plans.h"

namespace mpp {
namespace {

void check_interrupted_attempts(ReturnedRows& returned_rows, uint32_t seed) {
  constexpr uint32_t kRowCount = 3000;
  constexpr uint32_t kRowsPerBatch = 50;
  std::mt19937 generator(seed);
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
  std::vector<Batch> result;
  for (const size_t returned_batch_count : {3U, 25U, kRowCount / kRowsPerBatch}) {
    std::ranges::shuffle(order, generator);
    returned_rows.start_matching();
    std::vector<Batch> new_batches;
    const auto keep_rows = [&](const Batch& rows) { new_batches.push_back(rows); };
    for (uint32_t offset = 0; offset < kRowCount; offset += kRowsPerBatch) {
      returned_rows.match_rows(
          select_rows(all_rows, std::span(order).subspan(offset, kRowsPerBatch)), keep_rows);
    }
    returned_rows.match_deferred_rows(keep_rows);
    ASSERT_FALSE(returned_rows.has_unmatched_rows());
    for (const Batch& batch : std::span(new_batches).first(returned_batch_count)) {
      returned_rows.add_rows(result.emplace_back(batch));
    }
  }
  EXPECT_EQ(format_sorted_rows(get_rows(result)), format_sorted_rows(get_rows({&all_rows, 1})));
}

TEST(ReturnedRowsTest, InterruptedAttemptsTogetherReturnEachRowOnce) {
  ReturnedRows returned_rows(size_t{1} << 20);
  check_interrupted_attempts(returned_rows, 1);
}

TEST(ReturnedRowsTest, RowsBeyondTheMemoryLimitAreMatchedInPasses) {
  for (uint32_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    ReturnedRows returned_rows(seed * 300, {{{testing::TempDir()}, [] {}, 1 + seed * 37}});
    check_interrupted_attempts(returned_rows, seed);
    EXPECT_TRUE(returned_rows.is_complete());
  }
}

TEST(ReturnedRowsTest, NewRowsCanBeReturnedDuringTheMatching) {
  constexpr int64_t kRowCount = 600;
  for (uint32_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 generator(seed);
    ReturnedRows returned_rows(seed * 200, {{{testing::TempDir()}, [] {}, 1 + seed * 3}});
    std::vector<int64_t> values;
    for (int64_t row = 0; row < kRowCount; ++row) values.push_back(row % 100);
    std::vector<int64_t> result;
    const auto return_rows = [&](const Batch& rows) {
      returned_rows.add_rows(rows);
      if (rows.row_count > 0)
        result.push_back(flatten_vector(rows.columns[0]).get_values<int64_t>()[0]);
    };
    for (const int64_t row_count : {kRowCount / 6, kRowCount / 2, kRowCount / 3, kRowCount}) {
      std::ranges::shuffle(values, generator);
      returned_rows.start_matching();
      for (const int64_t value : std::span(values).first(row_count))
        returned_rows.match_rows({{make_constant_vector(TypeId::kInt64, value, 1)}, 1},
                                 return_rows);
    }
    returned_rows.match_deferred_rows(return_rows);
    EXPECT_FALSE(returned_rows.has_unmatched_rows());
    std::ranges::sort(values);
    std::ranges::sort(result);
    EXPECT_EQ(result, values);
  }
}

TEST(ReturnedRowsTest, FailedWriteOnlyPreventsTheRepetition) {
  ReturnedRows returned_rows(100, {{{testing::TempDir(), 1}, [] {}}});
  for (int64_t value = 0; value < 10000; ++value)
    returned_rows.add_rows({{make_constant_vector(TypeId::kInt64, value, 1)}, 1});
  EXPECT_FALSE(returned_rows.is_complete());
}

TEST(ReturnedRowsTest, NotANumberMatchesWithEitherSign) {
  constexpr double kNotANumber = std::numeric_limits<double>::quiet_NaN();
  ReturnedRows returned_rows(100);
  returned_rows.add_rows({{make_constant_vector(TypeId::kFloat64, kNotANumber, 1)}, 1});
  returned_rows.start_matching();
  returned_rows.remove_matching_rows(
      {{make_constant_vector(TypeId::kFloat64, -kNotANumber, 1)}, 1});
  EXPECT_FALSE(returned_rows.has_unmatched_rows());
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

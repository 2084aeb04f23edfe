#include "planner/derived/matching/implication.h"

#include <gtest/gtest.h>

#include "execution/expression_evaluator.h"
#include "planner/expression_constructors.h"

namespace mpp {
namespace {

std::vector<uint32_t> select_rows(const Expression& filter, const Batch& rows) {
  const EvaluationContext context;
  std::vector<uint32_t> row_indexes;
  ExpressionEvaluator::create(filter, std::array{ColumnId{0}}, context)->select(rows, row_indexes);
  return row_indexes;
}

// The rows include a value between any two constants, so their inclusion decides the implication.
TEST(ImplicationTest, AgreesWithEvaluationForAllPairsOfComparisons) {
  const Expression column = make_column(0, kInt64Type);
  std::vector<Expression> filters{make_not(make_is_null(column))};
  for (const int64_t bound : {2, 4, 6}) {
    for (int index = 0; index <= static_cast<int>(Comparison::kGreaterEqual); ++index) {
      filters.push_back(make_comparison(static_cast<Comparison>(index), column, make_int64(bound)));
    }
    filters.push_back(make_operation(ExpressionKind::kInList, kBoolType,
                                     {column, make_int64(4), make_int64(bound)}));
  }
  std::vector<Value> values(1);
  for (int64_t value = 0; value < 9; ++value) values.emplace_back(value);
  Batch rows{.row_count = static_cast<uint32_t>(values.size())};
  rows.columns.push_back(make_vector(TypeId::kInt64, values));
  for (size_t premise = 0; premise < filters.size(); ++premise) {
    for (size_t conclusion = 0; conclusion < filters.size(); ++conclusion) {
      EXPECT_EQ(is_implied(filters[conclusion], {&filters[premise], 1}),
                std::ranges::includes(select_rows(filters[conclusion], rows),
                                      select_rows(filters[premise], rows)))
          << "premise " << premise << ", conclusion " << conclusion;
    }
  }
}

TEST(ImplicationTest, EqualitiesJoinOnlyIdenticalColumns) {
  const auto make_equality = [](ColumnId left, ColumnId right, Type type) {
    return make_comparison(Comparison::kEqual, make_column(left, type), make_column(right, type));
  };
  ColumnClasses classes;
  EXPECT_TRUE(classes.add_equality(make_equality(3, 2, kInt64Type)));
  EXPECT_TRUE(classes.add_equality(make_equality(3, 1, kInt64Type)));
  EXPECT_FALSE(classes.add_equality(make_equality(4, 5, kNumericType)));
  EXPECT_EQ(classes.get_representative(2), 1);
  EXPECT_EQ(classes.get_representative(5), 5);
}

}  // namespace
}  // namespace mpp

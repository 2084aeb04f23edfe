// The kernels themselves are compared with PostgreSQL in tests/queries/test_kernels.py.

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "common/error.h"
#include "common/random_vectors.h"
#include "common/vector_builder.h"
#include "execution/expression/time_zone.h"
#include "execution/expression_evaluator.h"

namespace mpp {
namespace {

using enum ExpressionKind;

constexpr Type kBool{TypeId::kBool};
constexpr Type kInteger{TypeId::kInt64};
constexpr Type kNumeric{TypeId::kNumeric};
constexpr ColumnId kColumnCount = 2 * std::size(kRandomTypeIds);

TypeId get_column_type(ColumnId column_id) { return kRandomTypeIds[column_id / 2]; }

// Returns the first argument, raises an error for 0, and counts the rows that it receives.
class CountingPostgresEvaluator final : public PostgresEvaluator {
 public:
  Vector evaluate(const Expression& /*call*/, const Batch& arguments,
                  const EvaluationContext& /*context*/) override {
    row_count += arguments.row_count;
    for (uint32_t row = 0; row < arguments.row_count; ++row) {
      if (arguments.columns[0].get_value(row) == Value(int64_t{0})) throw std::domain_error("zero");
    }
    return arguments.columns[0];
  }

  size_t row_count = 0;
};

class ExpressionGenerator {
 public:
  explicit ExpressionGenerator(uint64_t seed) : random_(seed), is_single_column_(seed % 2 == 0) {}

  Expression generate(TypeId type_id, int depth) {
    if (type_id == TypeId::kBool) return generate_condition(depth);
    if (depth <= 0) return generate_leaf(type_id);
    const auto operand = [&] { return generate(type_id, depth - 1 - random_() % 2); };
    const uint64_t choice = random_() % 8;
    if (choice == 0) {
      return make_operation(kCase, {type_id},
                            {generate_condition(depth - 1), operand(),
                             generate_condition(depth - 1), operand(), operand()});
    }
    if (choice >= 3 && type_id == TypeId::kInt64) {
      return make_function(choose({"int8pl", "int8mi", "int8mul", "int8div", "int8mod"}), kInteger,
                           {operand(), operand()});
    }
    if (choice >= 4 && type_id == TypeId::kNumeric) {
      return make_function(choose({"numeric_add", "numeric_sub", "numeric_mul", "numeric_div"}),
                           kNumeric, {operand(), operand()});
    }
    if (choice == 3 && type_id == TypeId::kNumeric) {
      const Expression scale = make_constant(static_cast<int64_t>(random_() % 30) - 2, kInteger);
      return random_() % 2 == 0
                 ? make_function("numeric_round", kNumeric, {operand(), scale})
                 : make_function("int8_numeric", kNumeric, {generate(TypeId::kInt64, depth - 1)});
    }
    return make_operation(choose({kCoalesce, kCoalesce, kGreatest, kLeast}), {type_id},
                          {operand(), operand()});
  }

 private:
  template <typename T>
  T choose(std::initializer_list<T> options) {
    return options.begin()[random_() % options.size()];
  }

  Expression generate_constant(TypeId type_id) {
    return make_constant(make_random_value(random_, type_id, true), {type_id});
  }

  Expression generate_leaf(TypeId type_id) {
    if (random_() % 3 == 0) return generate_constant(type_id);
    const auto index = std::ranges::find(kRandomTypeIds, type_id) - kRandomTypeIds;
    return make_column(2 * index + (is_single_column_ ? 0 : random_() % 2), {type_id});
  }

  Expression generate_condition(int depth) {
    const TypeId type_id = get_column_type(random_() % kColumnCount);
    switch (random_() % (depth > 0 ? 6 : 3)) {
      case 0:
        return make_operation(kIsNull, kBool, {generate(type_id, depth - 1)});
      case 1: {
        std::vector arguments{generate(type_id, depth - 1)};
        std::generate_n(std::back_inserter(arguments), 1 + random_() % 16,
                        [&] { return generate_constant(type_id); });
        return make_operation(kInList, kBool, arguments);
      }
      case 2:
        return make_comparison(static_cast<Comparison>(random_() % 6), generate(type_id, depth - 1),
                               generate(type_id, depth - 1));
      case 3:
        return make_operation(kNot, kBool, {generate_condition(depth - 1)});
      default:
        return make_operation(choose({kAnd, kOr}), kBool,
                              {generate_condition(depth - 1), generate_condition(depth - 1)});
    }
  }

  std::mt19937_64 random_;
  bool is_single_column_;
};

Value make_boolean(bool value) { return int64_t{value}; }

Value compare_operands(Comparison comparison, TypeId type_id, const Value& left,
                       const Value& right) {
  if (is_null(left) || is_null(right)) return {};
  const int order = compare_values(type_id, left, right);
  const std::array results{order == 0, order != 0, order < 0, order <= 0, order > 0, order >= 0};
  return make_boolean(results[static_cast<size_t>(comparison)]);
}

// Calls a kernel on one row, with numerics in text form so that it takes the BigNumeric path.
Value call_kernel(Expression call, std::span<const Value> values) {
  Batch input{.row_count = 1};
  std::vector<ColumnId> columns;
  for (ColumnId index = 0; index < values.size(); ++index) {
    const Type type = call.arguments[index].type;
    if (call.text == "numeric_round" && index == 1) continue;
    Vector vector = make_vector(type.id, values.subspan(index, 1));
    if (type == kNumeric) vector = *convert_numeric(vector, PhysicalType::kString, 0);
    input.columns.push_back(vector);
    columns.push_back(index);
    call.arguments[index] = make_column(index, type);
  }
  const EvaluationContext context;
  return ExpressionEvaluator::create(call, columns, context)->evaluate(input).get_value(0);
}

// A row-at-a-time interpreter with PostgreSQL's order of evaluation.
Value interpret(const Expression& expression, const Batch& input, uint32_t row) {
  const auto& arguments = expression.arguments;
  const auto get_argument = [&](size_t index) { return interpret(arguments[index], input, row); };
  const auto fold_booleans = [&](size_t first, bool deciding_value, auto get_operand) {
    Value result = make_boolean(!deciding_value);
    for (size_t index = first; index < arguments.size(); ++index) {
      const Value operand = get_operand(index);
      if (operand == make_boolean(deciding_value)) return operand;
      if (is_null(operand)) result = {};
    }
    return result;
  };
  if (expression.kind == kColumn) return input.columns[expression.column_id].get_value(row);
  if (expression.kind == kConstant) return expression.value;
  if (expression.kind == kAnd || expression.kind == kOr) {
    return fold_booleans(0, expression.kind == kOr, get_argument);
  }
  const Value first = get_argument(0);
  const TypeId type_id = arguments[0].type.id;
  switch (expression.kind) {
    case kCompare:
      return compare_operands(expression.comparison, type_id, first, get_argument(1));
    case kNot:
      return is_null(first) ? first : make_boolean(first == make_boolean(false));
    case kIsNull:
      return make_boolean(is_null(first));
    case kInList:
      return fold_booleans(1, true, [&](size_t index) {
        return compare_operands(Comparison::kEqual, type_id, first, get_argument(index));
      });
    case kCase:
      if (first == make_boolean(true)) return get_argument(1);
      return get_argument(get_argument(2) == make_boolean(true) ? 3 : 4);
    case kCoalesce:
      return is_null(first) ? get_argument(1) : first;
    case kFunction: {
      std::vector values{first};
      if (arguments.size() == 2) values.push_back(get_argument(1));
      return call_kernel(expression, values);
    }
    default:
      const Value second = get_argument(1);
      const auto is_better = expression.kind == kLeast ? Comparison::kLess : Comparison::kGreater;
      const Value replaces = compare_operands(is_better, type_id, second, first);
      return is_null(first) || replaces == make_boolean(true) ? second : first;
  }
}

TEST(ExpressionEvaluator, MatchesRowInterpreterAndRaisesOnlyItsErrors) {
  std::vector<ColumnId> columns(kColumnCount);
  std::iota(columns.begin(), columns.end(), 0);
  const EvaluationContext context;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    std::mt19937_64 random(seed);
    const TypeId type_id =
        std::array{TypeId::kBool, TypeId::kInt64, TypeId::kNumeric, TypeId::kText}[random() % 4];
    const Expression expression = ExpressionGenerator(seed).generate(type_id, 3);
    const auto evaluator = ExpressionEvaluator::create(expression, columns, context);
    Batch input{.row_count = seed % 10 == 0 ? 600U : 50U};
    for (const ColumnId column_id : columns) {
      input.columns.push_back(
          make_random_vector(random, get_column_type(column_id), input.row_count));
    }
    std::vector<uint32_t> valid_rows;
    std::vector<Value> expected;
    for (uint32_t row = 0; row < input.row_count; ++row) {
      try {
        expected.push_back(interpret(expression, input, row));
        valid_rows.push_back(row);
      } catch (const Error&) {
      }
    }
    if (valid_rows.size() < input.row_count) {
      ASSERT_THROW(evaluator->evaluate(input), Error) << "seed " << seed;
    }
    for (int repetition = 0; repetition < 2; ++repetition) {
      const Vector actual = evaluator->evaluate(select_rows(input, valid_rows));
      ASSERT_EQ(actual.row_count, expected.size());
      const Vector flat = flatten_vector(actual);
      for (uint32_t row = 0; row < actual.row_count; ++row) {
        if (flat.range) {
          const int64_t value = flat.get_values<int64_t>()[row];
          ASSERT_TRUE(value >= flat.range->min && value <= flat.range->max) << "seed " << seed;
        }
        ASSERT_EQ(actual.get_value(row), expected[row]) << "seed " << seed << ", row " << row;
      }
    }
  }
}

TEST(ExpressionEvaluator, CallsPostgresOncePerReferencedValueUnlessVolatile) {
  constexpr uint32_t kRowCount = 1000;
  VectorBuilder builder(TypeId::kInt64);
  const auto codes = allocate_array<uint32_t>(kRowCount);
  for (uint32_t row = 0; row < kRowCount; ++row) {
    builder.append_int64(1 + row % 3);
    codes[row] = 1 + row % 3;
  }
  const std::vector<Value> values{int64_t{0}, int64_t{1}, int64_t{2}, int64_t{3}};
  const auto dictionary = std::make_shared<const Vector>(make_vector(TypeId::kInt64, values));
  for (const Vector& column :
       {builder.finish(), make_dictionary_vector(dictionary, codes, kRowCount)}) {
    for (const bool is_volatile : {false, true}) {
      CountingPostgresEvaluator postgres;
      const EvaluationContext context{.postgres_evaluator = &postgres};
      Expression call = make_operation(kPostgresCall, kInteger, {make_column(7, kInteger)});
      call.is_volatile = is_volatile;
      const auto evaluator = ExpressionEvaluator::create(
          make_comparison(Comparison::kEqual, call, make_constant(int64_t{3}, kInteger)),
          std::array{ColumnId{7}}, context);
      std::vector<uint32_t> row_indexes;
      evaluator->select({{column}, kRowCount}, row_indexes);
      evaluator->select({{column}, kRowCount}, row_indexes);
      ASSERT_EQ(row_indexes.size(), kRowCount / 3);
      EXPECT_EQ(row_indexes.back(), kRowCount - 2);
      EXPECT_EQ(postgres.row_count, is_volatile ? 2 * kRowCount : 3);
    }
  }
}

TEST(ExpressionEvaluator, StopsLongArithmeticWhenCancelled) {
  const Value digits = std::string(3000, '7');
  const Batch input{{make_vector(TypeId::kNumeric, std::array{digits, Value()})}, 2};
  const Expression number = make_column(0, kNumeric);
  EvaluationContext context;
  const auto evaluator = ExpressionEvaluator::create(
      make_function("numeric_sub", kNumeric, {number, number}), std::array{ColumnId{0}}, context);
  const Vector differences = evaluator->evaluate(input);
  EXPECT_EQ(differences.get_value(0), Value("0"));
  EXPECT_TRUE(differences.is_null(1));
  context.is_cancelled = true;
  EXPECT_THROW(evaluator->evaluate(input), Error);
}

TEST(ExpressionEvaluator, RefusesCallsWithoutAnExactKernel) {
  const Expression number = make_column(0, kInteger);
  EXPECT_TRUE(has_native_function(make_function("int8pl", kInteger, {number, number}), {}));
  EXPECT_FALSE(has_native_function(make_function("int8pl", kInteger, {number}), {}));
  EXPECT_FALSE(has_native_function(make_function("numeric_add", kNumeric, {number, number}), {}));
  Expression cast =
      make_function("timestamptz_date", {TypeId::kDate}, {make_column(0, {TypeId::kTimestampTz})});
  EXPECT_FALSE(has_native_function(cast, {}));
  cast.value = encode_time_zone({});
  EXPECT_TRUE(has_native_function(cast, {}));
}

}  // namespace
}  // namespace mpp

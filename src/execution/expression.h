#pragma once

#include <bit>
#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "common/types.h"
#include "common/value.h"

namespace mpp {

// Identifies a column within one plan. Each column is defined by exactly one operator.
using ColumnId = uint32_t;

enum class ExpressionKind : uint8_t {
  kColumn,    // `column_id`.
  kConstant,  // `value`.
  // `comparison` of two arguments whose types satisfy are_comparable(). Text compares by bytes.
  kCompare,
  kAnd,     // Any number of arguments.
  kOr,      // Any number of arguments.
  kNot,     // One argument.
  kIsNull,  // One argument.
  // Whether the first argument equals any of the others, which are comparable constants.
  kInList,
  // (condition, result)... followed by the ELSE result. Branches run only for rows that reach them.
  kCase,
  kCoalesce,  // Arguments run only for rows that reach them.
  kGreatest,
  kLeast,
  // The native kernel `text`, named by the pg_proc.prosrc of the PostgreSQL function that it
  // reproduces (int4pl, numeric_mul, timestamp_trunc). See has_native_function(). If it uses a time
  // zone, `value` has the rules; see time_zone.h.
  kFunction,
  // The serialized PostgreSQL expression `text`, applied to the arguments by the PostgresEvaluator.
  // `value` describes what else an evaluator process needs for it.
  kPostgresCall,
};

enum class Comparison : uint8_t { kEqual, kNotEqual, kLess, kLessEqual, kGreater, kGreaterEqual };

// Returns the comparison that gives the same result with the operands swapped.
constexpr Comparison commute_comparison(Comparison comparison) {
  using enum Comparison;
  constexpr Comparison kCommuted[] = {kEqual,        kNotEqual, kGreater,
                                      kGreaterEqual, kLess,     kLessEqual};
  return kCommuted[static_cast<size_t>(comparison)];
}

struct Expression {
  ExpressionKind kind = ExpressionKind::kConstant;
  Type type;
  ColumnId column_id = 0;
  Value value;
  Comparison comparison = Comparison::kEqual;
  std::string text;
  // kPostgresCall only: depends on the coordinator's catalog or session.
  bool is_coordinator_only = false;
  // Must be evaluated exactly once per row. For a kFunction, see expression/value_generators.h.
  bool is_volatile = false;
  std::vector<Expression> arguments;

  // Floats are compared by their bits, so that NaN equals itself and 0 differs from -0.
  bool operator==(const Expression& other) const {
    const auto list_fields = [](const Expression& node) {
      return std::tie(node.kind, node.type, node.column_id, node.comparison, node.text,
                      node.is_coordinator_only, node.is_volatile, node.arguments);
    };
    const auto* number = std::get_if<double>(&value);
    const auto* other_number = std::get_if<double>(&other.value);
    return (number != nullptr && other_number != nullptr
                ? std::bit_cast<uint64_t>(*number) == std::bit_cast<uint64_t>(*other_number)
                : value == other.value) &&
           list_fields(*this) == list_fields(other);
  }
};

inline Expression make_column(ColumnId column_id, Type type) {
  return {.kind = ExpressionKind::kColumn, .type = type, .column_id = column_id};
}

inline Expression make_constant(Value value, Type type) {
  return {.kind = ExpressionKind::kConstant, .type = type, .value = std::move(value)};
}

inline Expression make_operation(ExpressionKind kind, Type type,
                                 std::vector<Expression> arguments) {
  return {.kind = kind, .type = type, .arguments = std::move(arguments)};
}

inline Expression make_comparison(Comparison comparison, Expression left, Expression right) {
  return {.kind = ExpressionKind::kCompare,
          .type = {TypeId::kBool},
          .comparison = comparison,
          .arguments = {std::move(left), std::move(right)}};
}

inline Expression make_function(std::string name, Type type, std::vector<Expression> arguments) {
  return {.kind = ExpressionKind::kFunction,
          .type = type,
          .text = std::move(name),
          .arguments = std::move(arguments)};
}

// Calls `visit` for `expression` and all its descendants, parents first.
template <typename ExpressionType, typename Visitor>
void visit_expression(ExpressionType& expression, Visitor&& visit) {
  visit(expression);
  for (auto& argument : expression.arguments) visit_expression(argument, visit);
}

}  // namespace mpp

#include "planner/derived/definition/sum_scales.h"

#include <map>

#include "planner/expression_constructors.h"
#include "planner/value_identity.h"

namespace mpp {
namespace {

using enum ExpressionKind;
using PartsByScale = std::map<int64_t, Expression>;

constexpr const char* kInfinities[] = {"-Infinity", "Infinity"};

// Returns the arguments of the CASE that equals `coalesce`.
std::vector<Expression> list_case_arguments(const Expression& coalesce) {
  std::vector<Expression> arguments;
  for (const Expression& operand : coalesce.arguments) {
    if (&operand != &coalesce.arguments.back())
      arguments.push_back(make_not(make_is_null(operand)));
    arguments.push_back(operand);
  }
  return arguments;
}

// Each part has all conditions, so it evaluates a branch only for the rows for which `value` does.
std::optional<PartsByScale> split_value(const Expression& value) {
  if (value.kind == kConstant && is_null(value.value)) return PartsByScale();
  if (const std::optional<int64_t> scale = find_fixed_scale(value)) return {{{*scale, value}}};
  if (value.kind != kCase && value.kind != kCoalesce) return std::nullopt;
  Expression empty_case = make_operation(
      kCase, kNumericType, value.kind == kCase ? value.arguments : list_case_arguments(value));
  std::map<size_t, Expression> branches;
  for (size_t index = 0; index < empty_case.arguments.size(); ++index) {
    if (index % 2 == 1 || index + 1 == empty_case.arguments.size())
      branches[index] = std::exchange(empty_case.arguments[index], make_null(kNumericType));
  }
  PartsByScale parts;
  for (const auto& [index, branch] : branches) {
    std::optional<PartsByScale> branch_parts = split_value(branch);
    if (!branch_parts) return std::nullopt;
    for (auto& [scale, part] : *branch_parts)
      parts.try_emplace(scale, empty_case).first->second.arguments[index] = std::move(part);
  }
  return parts;
}

}  // namespace

std::vector<Expression> split_by_scale(const Expression& value) {
  std::vector<Expression> parts;
  if (has_fixed_scale(value)) return parts;
  for (auto& [scale, part] : split_value(value).value_or(PartsByScale()))
    parts.push_back(std::move(part));
  return parts;
}

Expression make_scale_class(const Expression& value) {
  Expression is_infinite = make_operation(
      kInList, kBoolType, {value, make_numeric(kInfinities[0]), make_numeric(kInfinities[1])});
  Expression zero = make_function("numeric_sub", kNumericType, {value, value});
  return make_function("numeric_out", kTextType,
                       {make_conditional(std::move(is_infinite), value, std::move(zero))});
}

// NaN is greater than Infinity.
Expression omit_nonfinite_values(const Expression& value) {
  return make_conditional(
      make_and({make_comparison(Comparison::kGreater, value, make_numeric(kInfinities[0])),
                make_comparison(Comparison::kLess, value, make_numeric(kInfinities[1]))}),
      value);
}

Expression restore_infinities(Expression sum, const Expression& scale_class) {
  for (const std::string infinity : kInfinities) {
    sum = make_conditional(
        make_comparison(Comparison::kEqual, scale_class, make_constant(infinity, kTextType)),
        make_numeric(infinity), std::move(sum));
  }
  return sum;
}

}  // namespace mpp

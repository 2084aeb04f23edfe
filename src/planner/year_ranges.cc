#include "planner/year_ranges.h"

#include <absl/strings/numbers.h>

#include <cmath>
#include <optional>

#include "execution/expression/calendar.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

constexpr int64_t kMaxYear = 9999;

std::optional<int64_t> get_year(const Value& value) {
  int64_t year = 0;
  if (const auto* integer = std::get_if<int64_t>(&value)) {
    year = *integer;
  } else if (const auto* text = std::get_if<std::string>(&value)) {
    if (!absl::SimpleAtoi(*text, &year)) return std::nullopt;
  } else if (const auto* number = std::get_if<double>(&value)) {
    if (std::abs(*number) > kMaxYear || *number != std::floor(*number)) return std::nullopt;
    year = static_cast<int64_t>(*number);
  }
  return year >= 1 && year <= kMaxYear ? std::optional(year) : std::nullopt;
}

bool is_integer_cast(const Expression& operand) {
  return is_call(operand, {"numeric_int4", "numeric_int8", "dtoi4", "dtoi8"});
}

// Returns the column whose year `operand` is, or null.
const Expression* find_year_column(const Expression& operand) {
  const Expression& call = is_integer_cast(operand) ? operand.arguments[0] : operand;
  const bool is_year = is_call(call, {"extract_date", "extract_timestamp", "timestamp_part"}) &&
                       call.arguments[0].kind == ExpressionKind::kConstant &&
                       call.arguments[0].value == Value(std::string("year"));
  return is_year && call.arguments[1].kind == ExpressionKind::kColumn ? &call.arguments[1]
                                                                      : nullptr;
}

std::vector<Expression> make_year_range(const Expression& filter) {
  if (filter.kind != ExpressionKind::kCompare ||
      filter.arguments[1].kind != ExpressionKind::kConstant) {
    return {};
  }
  const Expression* column = find_year_column(filter.arguments[0]);
  if (column == nullptr) return {};
  const std::optional<int64_t> year = get_year(filter.arguments[1].value);
  if (!year) return {};
  const auto compare_with_start = [&](Comparison comparison, int64_t start_year) {
    const int64_t unit = column->type.id == TypeId::kDate ? 1 : kMicrosecondsPerDay;
    return make_comparison(comparison, *column,
                           make_constant(get_day_number({start_year, 1, 1}) * unit, column->type));
  };
  switch (filter.comparison) {
    case Comparison::kEqual:
      return {compare_with_start(Comparison::kGreaterEqual, *year),
              compare_with_start(Comparison::kLess, *year + 1)};
    case Comparison::kLess:
    case Comparison::kGreaterEqual:
      return {compare_with_start(filter.comparison, *year)};
    case Comparison::kLessEqual:
      return {compare_with_start(Comparison::kLess, *year + 1)};
    case Comparison::kGreater:
      return {compare_with_start(Comparison::kGreaterEqual, *year + 1)};
    default:
      return {};
  }
}

}  // namespace

Expression make_is_infinite(const Expression& column) {
  const bool is_date = column.type.id == TypeId::kDate;
  return make_operation(
      ExpressionKind::kInList, {TypeId::kBool},
      {column, make_constant(is_date ? int64_t{INT32_MIN} : INT64_MIN, column.type),
       make_constant(is_date ? int64_t{INT32_MAX} : INT64_MAX, column.type)});
}

std::vector<Expression> convert_year_comparison(const Expression& filter) {
  std::vector<Expression> bounds = make_year_range(filter);
  if (bounds.empty() || !is_integer_cast(filter.arguments[0])) return bounds;
  // The cast of an infinite year raises an error.
  Expression is_infinite = make_is_infinite(bounds[0].arguments[0]);
  return {make_operation(ExpressionKind::kCase, filter.type,
                         {std::move(is_infinite), filter,
                          make_operation(ExpressionKind::kAnd, filter.type, std::move(bounds))})};
}

}  // namespace mpp

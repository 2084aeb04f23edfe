#include "planner/value_identity.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "planner/predicates.h"

namespace mpp {
namespace {

// For a CASE, COALESCE, GREATEST or LEAST.
std::optional<int64_t> find_common_scale(const Expression& choice) {
  std::optional<int64_t> common_scale;
  for (const Expression& argument : choice.arguments) {
    if (argument.type.id == TypeId::kBool ||
        (argument.kind == ExpressionKind::kConstant && is_null(argument.value)))
      continue;
    const std::optional<int64_t> scale = find_fixed_scale(argument);
    if (!scale || common_scale.value_or(*scale) != *scale) return std::nullopt;
    common_scale = scale;
  }
  return common_scale;
}

}  // namespace

std::optional<int64_t> find_fixed_scale(const Expression& value) {
  using enum ExpressionKind;
  if (is_integer(value.type.id) || is_widening_cast(value)) return 0;
  if (value.type.id != TypeId::kNumeric) return std::nullopt;
  if (value.kind == kConstant) {
    const auto* text = std::get_if<std::string>(&value.value);
    if (text == nullptr || !absl::ascii_isdigit(text->back())) return std::nullopt;
    return text->size() - 1 - std::min(text->find('.'), text->size() - 1);
  }
  // After a header of 4, the low 11 bits of the modifier are the signed scale.
  if (value.type.modifier >= 0)
    return std::max((((value.type.modifier - 4) & 0x7ff) ^ 1024) - 1024, 0);
  if (contains(std::array{kCase, kCoalesce, kGreatest, kLeast}, value.kind))
    return find_common_scale(value);
  if (is_call(value, {"numeric_uminus", "numeric_abs"}))
    return find_fixed_scale(value.arguments[0]);
  const bool is_rounding = is_call(value, {"numeric_round", "numeric_trunc"});
  if (!is_rounding && !is_call(value, {"numeric_add", "numeric_sub", "numeric_mul"}))
    return std::nullopt;
  const std::optional<int64_t> left = find_fixed_scale(value.arguments[0]);
  const std::optional<int64_t> right = find_fixed_scale(value.arguments[1]);
  if (!left || !right) return std::nullopt;
  if (!is_rounding) return value.text == "numeric_mul" ? *left + *right : std::max(*left, *right);
  const auto* digit_count = std::get_if<int64_t>(&value.arguments[1].value);
  if (value.arguments[1].kind != kConstant || digit_count == nullptr) return std::nullopt;
  return std::max<int64_t>(*digit_count, 0);
}

bool has_distinguishable_equals(Type type) {
  return is_float(type.id) || type.id == TypeId::kInterval ||
         ((type.id == TypeId::kNumeric || type.id == TypeId::kBpchar) && type.modifier < 0);
}

bool is_widening_cast(const Expression& value) {
  return is_call(value,
                 {"int2_numeric", "int4_numeric", "int8_numeric", "i2toi4", "int28", "int48"});
}

bool has_fixed_scale(const Expression& value) { return find_fixed_scale(value).has_value(); }

bool has_small_fixed_scale(const Expression& value) {
  constexpr int64_t kMaxDeclaredScale = 1000;
  const std::optional<int64_t> scale = find_fixed_scale(value);
  return scale && *scale <= kMaxDeclaredScale;
}

bool are_equal_values_identical(const Expression& value) {
  return !has_distinguishable_equals(value.type) || has_fixed_scale(value) ||
         is_call(value, {"extract_date", "extract_timestamp", "timestamp_part"});
}

bool distinguishes_equal_values(const Expression& expression) {
  using enum ExpressionKind;
  if (expression.kind == kColumn) return has_distinguishable_equals(expression.type);
  const bool is_comparison =
      expression.kind == kCompare || expression.kind == kInList || expression.kind == kIsNull;
  return std::ranges::any_of(expression.arguments, [&](const Expression& argument) {
    return !(is_comparison && argument.kind == kColumn) && distinguishes_equal_values(argument);
  });
}

Expression get_identity_key(Expression value) {
  constexpr Type kKeyType{TypeId::kText};
  if (!has_distinguishable_equals(value.type)) return value;
  if (value.type.id == TypeId::kNumeric) return make_function("numeric_out", kKeyType, {value});
  if (value.type.id == TypeId::kBpchar) return make_function("relabel", kKeyType, {value});
  const int64_t byte_count = is_float(value.type.id) ? sizeof(double) : sizeof(IntervalValue);
  return make_function("encode_datum", kKeyType,
                       {value, make_constant(byte_count, {TypeId::kInt64})});
}

PlanNode group_identical_rows(QueryPlan& plan, PlanNode input, std::span<const ColumnId> columns,
                              AggregateOperator grouping) {
  std::vector<NamedExpression> keys;
  for (const ColumnId column_id : columns) {
    append_unique(grouping.keys, column_id);
    append_unique(grouping.keys,
                  define_column(plan, get_identity_key(make_column(plan, column_id)), keys));
  }
  if (columns.empty()) {
    grouping.keys = {define_column(plan, make_constant(int64_t{1}, kBoolType), keys)};
  }
  return make_node(std::move(grouping), add_projection(std::move(input), std::move(keys)));
}

}  // namespace mpp

#include "planner/value_identity.h"

#include <algorithm>

namespace mpp {

bool has_distinguishable_equals(Type type) {
  return is_float(type.id) || type.id == TypeId::kInterval ||
         ((type.id == TypeId::kNumeric || type.id == TypeId::kBpchar) && type.modifier < 0);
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

#include "planner/derived/matching/view_mapping.h"

#include "planner/derived/matching/implication.h"

namespace mpp {
namespace {

// `type` may be a binary-compatible PostgreSQL type, or any integer type that can hold the value.
Expression convert_type(Expression value, Type type) {
  if (value.type.id != type.id) return make_function("int48", type, {std::move(value)});
  value.type = type;
  return value;
}

std::optional<ColumnId> find_column(const BlockInput& input, ColumnNumber number) {
  const auto column =
      std::ranges::find(input.columns, number, &std::pair<ColumnId, ColumnNumber>::second);
  return column == input.columns.end() ? std::nullopt : std::optional(column->first);
}

}  // namespace

ViewMapping::ViewMapping(const QueryPlan& plan, const QueryBlock& block, const ViewPattern& pattern,
                         std::span<const size_t> input_indexes)
    : plan_(plan), block_(block), pattern_(pattern) {
  for (size_t index = 0; index < input_indexes.size(); ++index) {
    const BlockInput& input = block.inputs[input_indexes[index]];
    for (const auto& [column_id, number] : input.columns) pattern_columns_[column_id] = column_id;
    definitions_.insert(input.definitions.begin(), input.definitions.end());
    for (const auto& [number, source_column] : pattern.sources[index].columns) {
      if (const std::optional<ColumnId> column_id = find_column(input, number)) {
        pattern_columns_[*column_id] = source_column;
      } else if (pattern.joined_columns.contains(source_column)) {
        reads_all_joined_columns_ = false;
      }
    }
  }
}

bool ViewMapping::has_view_joins() const {
  if (!reads_all_joined_columns_ || pattern_.joined_columns.empty())
    return reads_all_joined_columns_;
  ColumnClasses classes;
  for (const Expression& filter : block_.filters) classes.add_equality(filter);
  for (const BlockInput& input : block_.inputs) {
    if (input.join_index) continue;
    for (const Expression& filter : input.filters) classes.add_equality(filter);
  }
  ColumnMap representatives;
  return std::ranges::all_of(pattern_columns_, [&](const auto& entry) {
    const ColumnId representative = classes.get_representative(entry.first);
    return representatives.try_emplace(entry.second, representative).first->second ==
           representative;
  });
}

std::vector<Expression> ViewMapping::list_view_joins() const {
  std::vector<Expression> equalities;
  ColumnMap first_columns;
  for (const auto& [column_id, pattern_column] : pattern_columns_) {
    const auto [first, is_new] = first_columns.try_emplace(pattern_column, column_id);
    if (is_new) continue;
    equalities.push_back(make_comparison(Comparison::kEqual, make_column(plan_, first->second),
                                         make_column(plan_, column_id)));
  }
  return equalities;
}

Expression ViewMapping::convert_to_pattern(Expression expression) const {
  substitute_columns(expression, definitions_);
  visit_expression(expression, [&](Expression& part) {
    if (part.kind != ExpressionKind::kColumn) return;
    const auto entry = pattern_columns_.find(part.column_id);
    if (entry != pattern_columns_.end()) part.column_id = entry->second;
  });
  return expression;
}

Expression ViewMapping::convert_to_query(Expression expression) const {
  for (Expression& argument : expression.arguments)
    argument = convert_to_query(std::move(argument));
  if (expression.kind != ExpressionKind::kColumn) return expression;
  const auto entry = std::ranges::find(pattern_columns_, expression.column_id,
                                       &std::pair<const ColumnId, ColumnId>::second);
  if (entry == pattern_columns_.end()) return expression;
  return convert_type(make_column(plan_, entry->first), expression.type);
}

std::vector<Expression> ViewMapping::allow_rejoin(
    size_t input_index, std::span<const std::vector<ColumnNumber>> unique_keys) {
  const BlockInput& input = block_.inputs[input_index];
  // A key must not be derived from another rejoined input, which the query may not need.
  ColumnSet rejoinable_columns = std::exchange(rejoinable_columns_, {});
  std::vector<Expression> conditions;
  for (const std::vector<ColumnNumber>& key : unique_keys) {
    for (const ColumnNumber number : key) {
      const std::optional<ColumnId> column_id = find_column(input, number);
      if (!column_id) break;
      const Expression column = make_column(plan_, *column_id);
      std::optional<Expression> stored = derive_value(convert_to_pattern(column));
      if (!stored) break;
      conditions.push_back(make_comparison(Comparison::kEqual, std::move(*stored), column));
    }
    if (conditions.size() == key.size()) {
      for (const auto& [column_id, number] : input.columns) rejoinable_columns.insert(column_id);
      break;
    }
    conditions.clear();
  }
  rejoinable_columns_ = std::move(rejoinable_columns);
  return conditions;
}

std::optional<Expression> ViewMapping::derive_column(const Expression& column) const {
  if (!is_source_column(column.column_id) && !pattern_columns_.contains(column.column_id)) {
    return column;
  }
  for (const auto& [column_id, pattern_column] : pattern_columns_) {
    if (pattern_column == column.column_id && rejoinable_columns_.contains(column_id)) {
      return make_column(plan_, column_id);
    }
  }
  return std::nullopt;
}

std::optional<Expression> ViewMapping::derive_value(const Expression& expression) const {
  if (expression.kind == ExpressionKind::kConstant) return expression;
  for (const PatternColumn& column : pattern_.columns) {
    if (column.key && are_equivalent(*column.key, expression)) return column.reference;
  }
  if (expression.kind == ExpressionKind::kColumn) return derive_column(expression);
  for (const DateGrain& grain : pattern_.grains) {
    if (std::optional<Expression> derived = grain.derive_expression(expression)) return derived;
  }
  const bool accepts_any_width =
      expression.kind == ExpressionKind::kCompare || expression.kind == ExpressionKind::kInList;
  std::vector<Expression> arguments;
  for (const Expression& argument : expression.arguments) {
    std::optional<Expression> derived =
        accepts_any_width ? derive_value(argument) : derive_from_keys(argument);
    if (!derived) return std::nullopt;
    arguments.push_back(std::move(*derived));
  }
  Expression result = expression;
  result.arguments = std::move(arguments);
  return result;
}

std::optional<Expression> ViewMapping::derive_from_keys(const Expression& expression) const {
  std::optional<Expression> value = derive_value(expression);
  if (!value) return std::nullopt;
  return convert_type(std::move(*value), expression.type);
}

bool ViewMapping::is_never_null(const Expression& expression) const {
  if (expression.kind == ExpressionKind::kConstant) return !is_null(expression.value);
  return expression.kind == ExpressionKind::kColumn &&
         (pattern_.joined_columns.contains(expression.column_id) ||
          block_.not_null_columns.contains(convert_to_query(expression).column_id));
}

}  // namespace mpp

#include "execution/pipeline/columns.h"

#include "common/error.h"
#include "execution/plan.h"

namespace mpp {

size_t find_column_index(std::span<const ColumnId> columns, ColumnId column_id) {
  const auto position = std::ranges::find(columns, column_id);
  if (position == columns.end()) {
    throw_error(sqlstate::kInternalError, "column {} is not in the operator's input", column_id);
  }
  return position - columns.begin();
}

std::vector<size_t> find_column_indexes(std::span<const ColumnId> columns,
                                        std::span<const ColumnId> column_ids) {
  std::vector<size_t> indexes;
  indexes.reserve(column_ids.size());
  for (const ColumnId column_id : column_ids) {
    indexes.push_back(find_column_index(columns, column_id));
  }
  return indexes;
}

std::vector<TypeId> get_type_ids(const QueryPlan& plan, std::span<const ColumnId> columns) {
  std::vector<TypeId> type_ids;
  for (const ColumnId column_id : columns) type_ids.push_back(plan.column_types[column_id].id);
  return type_ids;
}

void add_columns(std::vector<ColumnId>& columns, std::span<const ColumnId> column_ids) {
  for (const ColumnId column_id : column_ids) {
    if (!contains_column(columns, column_id)) columns.push_back(column_id);
  }
}

void add_referenced_columns(std::vector<ColumnId>& columns, const Expression& expression) {
  visit_expression(expression, [&](const Expression& part) {
    if (part.kind == ExpressionKind::kColumn) add_columns(columns, std::span(&part.column_id, 1));
  });
}

std::vector<ColumnId> intersect_columns(std::span<const ColumnId> columns,
                                        std::span<const ColumnId> available_columns) {
  std::vector<ColumnId> result;
  for (const ColumnId column_id : columns) {
    if (contains_column(available_columns, column_id) && !contains_column(result, column_id)) {
      result.push_back(column_id);
    }
  }
  return result;
}

std::optional<ColumnId> find_projected_column(const ProjectOperator& project, ColumnId column_id) {
  const auto named = std::ranges::find(project.expressions, column_id, &NamedExpression::column_id);
  if (named == project.expressions.end()) return column_id;
  if (named->expression.kind != ExpressionKind::kColumn) return std::nullopt;
  return named->expression.column_id;
}

ColumnSelector::ColumnSelector(std::span<const ColumnId> input_columns,
                               std::span<const ColumnId> output_columns)
    : input_indexes_(find_column_indexes(input_columns, output_columns)),
      is_identity_(std::ranges::equal(input_columns, output_columns)) {
  std::vector<bool> is_used(input_columns.size());
  for (const size_t index : input_indexes_) {
    has_duplicates_ = has_duplicates_ || is_used[index];
    is_used[index] = true;
  }
}

Batch ColumnSelector::take_columns(Batch& input) const {
  if (is_identity_) return std::move(input);
  if (has_duplicates_) return copy_columns(input);
  Batch output{.row_count = input.row_count};
  output.columns.reserve(input_indexes_.size());
  for (const size_t index : input_indexes_) {
    output.columns.push_back(std::move(input.columns[index]));
  }
  return output;
}

Batch ColumnSelector::copy_columns(const Batch& input) const {
  Batch output{.row_count = input.row_count};
  output.columns.reserve(input_indexes_.size());
  for (const size_t index : input_indexes_) output.columns.push_back(input.columns[index]);
  return output;
}

Batch ColumnSelector::gather_rows(const Batch& input, std::span<const uint32_t> row_indexes) const {
  Batch output{.row_count = static_cast<uint32_t>(row_indexes.size())};
  output.columns.reserve(input_indexes_.size());
  for (const size_t index : input_indexes_) {
    const Vector& column = input.columns[index];
    size_t sibling = column.codes ? 0 : output.columns.size();
    while (sibling < output.columns.size() &&
           input.columns[input_indexes_[sibling]].codes != column.codes) {
      ++sibling;
    }
    output.columns.push_back(sibling == output.columns.size()
                                 ? select_rows(column, row_indexes)
                                 : make_dictionary_vector(column.dictionary,
                                                          output.columns[sibling].codes,
                                                          output.row_count));
  }
  return output;
}

}  // namespace mpp

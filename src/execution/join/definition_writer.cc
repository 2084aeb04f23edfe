#include "execution/join/definition_writer.h"

namespace mpp {

void DefinitionWriter::write_scan_columns(const ScanOperator& scan) {
  writer_.write(scan.columns.size());
  for (const ScanColumn& column : scan.columns) {
    write_column(column.column_id);
    writer_.write(column.schema);
  }
}

bool DefinitionWriter::write_expressions(std::vector<Expression> expressions) {
  bool is_cacheable = true;
  for (Expression& root : expressions) {
    visit_expression(root, [&](Expression& expression) {
      is_cacheable = is_cacheable && expression.kind != ExpressionKind::kPostgresCall &&
                     !expression.is_volatile;
      if (expression.kind != ExpressionKind::kColumn) return;
      expression.column_id = renumber_column(expression.column_id);
    });
  }
  writer_.write(expressions);
  return is_cacheable;
}

bool DefinitionWriter::write_row_operator(const PlanNode& node) {
  if (const auto* filter = std::get_if<FilterOperator>(&node.operation)) {
    return write_expressions(filter->filters);
  }
  const auto* project = std::get_if<ProjectOperator>(&node.operation);
  if (project == nullptr) return false;
  std::vector<Expression> expressions;
  for (const auto& [column_id, expression] : project->expressions) {
    expressions.push_back(make_column(column_id, expression.type));
    expressions.push_back(expression);
  }
  return write_expressions(std::move(expressions));
}

const ScanOperator* DefinitionWriter::write_subtree(const PlanNode& node) {
  writer_.write(static_cast<uint8_t>(node.operation.index()));
  const auto* scan = std::get_if<ScanOperator>(&node.operation);
  if (scan == nullptr) return write_row_operator(node) ? write_subtree(node.children[0]) : nullptr;
  writer_.write(scan->get_capture_key());
  write_scan_columns(*scan);
  // The rows of a change scan or a difference have no content id.
  const bool is_whole_table =
      scan->sample_fraction >= 1 && !scan->versions.from_snapshot && !scan->difference;
  return is_whole_table && write_expressions(scan->filters) ? scan : nullptr;
}

}  // namespace mpp

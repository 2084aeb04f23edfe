#include "execution/scan/write_order.h"

#include <algorithm>

namespace mpp {
namespace {

// Returns the column of `scan` that `node` emits unchanged as `column_id`, or null.
const ScanColumn* find_source_column(const PlanNode& node, ColumnId column_id,
                                     const ScanOperator& scan) {
  if (std::get_if<ScanOperator>(&node.operation) == &scan) {
    const auto column = std::ranges::find(scan.columns, column_id, &ScanColumn::column_id);
    return column == scan.columns.end() ? nullptr : &*column;
  }
  // These lose the order, and may ask the scan for another one.
  if (std::holds_alternative<SortOperator>(node.operation) ||
      std::holds_alternative<AggregateOperator>(node.operation))
    return nullptr;
  if (const auto* project = std::get_if<ProjectOperator>(&node.operation)) {
    const auto output =
        std::ranges::find(project->expressions, column_id, &NamedExpression::column_id);
    if (output != project->expressions.end() && output->expression.kind == ExpressionKind::kColumn)
      column_id = output->expression.column_id;
  }
  for (const PlanNode& child : node.children) {
    if (const ScanColumn* column = find_source_column(child, column_id, scan)) return column;
  }
  return nullptr;
}

const ScanColumn* find_sort_column(const QueryPlan& plan, const ScanOperator& scan) {
  if (plan.root.children.empty()) return nullptr;
  const PlanNode& node = plan.root.children[0];
  const auto* write = std::get_if<WriteOperator>(&node.operation);
  if (write == nullptr || write->claimed_input || write->schema.order_by.empty()) return nullptr;
  const std::vector<ColumnSchema>& columns = write->schema.columns;
  const size_t index =
      std::ranges::find(columns, write->schema.order_by[0], &ColumnSchema::column_number) -
      columns.begin();
  return index < write->columns.size() ? find_source_column(node, write->columns[index], scan)
                                       : nullptr;
}

}  // namespace

std::vector<ScanSegment> sort_segments_for_write(const QueryPlan& plan, const ScanOperator& scan,
                                                 std::vector<ScanSegment> segments) {
  // Late rows lower a segment's minimum, but leave its maximum.
  if (const ScanColumn* column = find_sort_column(plan, scan)) {
    std::ranges::stable_sort(segments, {}, [&](const ScanSegment& segment) {
      return get_bounds(segment.bounds, column->schema.column_number).range.max;
    });
  }
  return segments;
}

}  // namespace mpp

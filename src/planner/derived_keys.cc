#include "planner/derived_keys.h"

#include "planner/value_identity.h"

namespace mpp {

ProjectOperator remove_derived_keys(AggregateOperator& grouping, PlanNode& node) {
  // The columns that are read between the current projection and the aggregation's output.
  ColumnSet read_columns;
  for (Aggregate aggregate : grouping.aggregates) {
    if (aggregate.argument) read_columns.insert(*aggregate.argument);
    if (aggregate.filter) read_columns.insert(*aggregate.filter);
  }
  ProjectOperator derived;
  std::vector<PlanNode*> projections;
  for (PlanNode* input = &node.children[0]; auto* project = get_operator<ProjectOperator>(*input);
       input = &input->children[0]) {
    projections.push_back(input);
    std::erase_if(project->expressions, [&](const NamedExpression& named) {
      const auto& [column_id, expression] = named;
      // A key that is not emitted would be pruned, together with its errors.
      const bool is_derived =
          grouping.keys.size() > 1 && contains(grouping.keys, column_id) &&
          contains(node.output_columns, column_id) && !read_columns.contains(column_id) &&
          reads_only(expression, {grouping.keys.begin(), grouping.keys.end()}) &&
          !is_volatile(expression) && !distinguishes_equal_values(expression);
      visit_column_references(expression, [&](ColumnId source) { read_columns.insert(source); });
      if (!is_derived) return false;
      derived.expressions.push_back(named);
      std::erase(grouping.keys, column_id);
      std::erase(node.output_columns, column_id);
      for (PlanNode* projection : projections) std::erase(projection->output_columns, column_id);
      visit_column_references(expression,
                              [&](ColumnId source) { append_unique(node.output_columns, source); });
      return true;
    });
  }
  return derived;
}

}  // namespace mpp

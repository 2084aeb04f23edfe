#include "planner/column_pruning.h"

#include "planner/plan_tree.h"

namespace mpp {
namespace {

using Aliases = absl::flat_hash_map<ColumnId, ColumnId>;

void replace_by_child(PlanNode& node) {
  PlanNode child = std::move(node.children[0]);
  node = std::move(child);
}

// Grouping sets identify their keys by column, so two keys must not become one.
void collect_expand_keys(PlanNode& node, ColumnSet& keys) {
  if (const auto* expand = get_operator<ExpandOperator>(node)) {
    keys.insert(expand->keys.begin(), expand->keys.end());
  }
  for (PlanNode& child : node.children) collect_expand_keys(child, keys);
}

void resolve_alias(const Aliases& aliases, ColumnId& column_id) {
  if (const auto entry = aliases.find(column_id); entry != aliases.end()) column_id = entry->second;
}

void remove_aliases(PlanNode& node, const ColumnSet& retained_columns, Aliases& aliases) {
  for (PlanNode& child : node.children) remove_aliases(child, retained_columns, aliases);
  visit_column_references(node.operation, [&](ColumnId& id) { resolve_alias(aliases, id); });
  if (auto* aggregate = get_operator<AggregateOperator>(node)) {
    for (const ColumnId key : std::exchange(aggregate->keys, {}))
      append_unique(aggregate->keys, key);
  } else if (auto* project = get_operator<ProjectOperator>(node)) {
    std::erase_if(project->expressions, [&](const NamedExpression& named) {
      return named.expression.kind == ExpressionKind::kColumn &&
             !retained_columns.contains(named.column_id) &&
             aliases.emplace(named.column_id, named.expression.column_id).second;
    });
    if (project->expressions.empty()) replace_by_child(node);
  }
}

void remove_unused_definitions(PlanNode& node, const ColumnSet& required) {
  const auto is_unused = [&](const auto& element) { return !required.contains(element.column_id); };
  if (auto* scan = get_operator<ScanOperator>(node)) {
    ColumnSet filter_columns;
    visit_column_references(node.operation, [&](ColumnId id) { filter_columns.insert(id); });
    std::erase_if(scan->columns, [&](const ScanColumn& column) {
      return is_unused(column) && !filter_columns.contains(column.column_id);
    });
  } else if (auto* project = get_operator<ProjectOperator>(node)) {
    std::erase_if(project->expressions, [&](const NamedExpression& named) {
      return is_unused(named) && !is_volatile(named.expression);
    });
  } else if (auto* aggregate = get_operator<AggregateOperator>(node)) {
    std::erase_if(aggregate->aggregates, is_unused);
  } else if (auto* window = get_operator<WindowOperator>(node)) {
    std::erase_if(window->functions, is_unused);
  } else if (auto* shared = get_operator<SharedScanOperator>(node)) {
    for (auto index = std::ssize(shared->columns) - 1; index >= 0; --index) {
      if (required.contains(shared->columns[index])) continue;
      shared->columns.erase(shared->columns.begin() + index);
      shared->source_columns.erase(shared->source_columns.begin() + index);
    }
  } else if (auto* append = get_operator<AppendOperator>(node)) {
    for (auto index = std::ssize(append->columns) - 1; index >= 0; --index) {
      if (required.contains(append->columns[index])) continue;
      append->columns.erase(append->columns.begin() + index);
      for (auto& columns : append->child_columns) columns.erase(columns.begin() + index);
    }
  }
}

bool has_no_effect(PlanNode& node, const std::vector<ColumnId>& output_columns) {
  // PostgreSQL does not evaluate a subquery whose value is unused, so it raises no error for it.
  if (const auto* join = get_operator<JoinOperator>(node)) {
    if (join->kind == JoinKind::kMark) return !contains(output_columns, join->mark_column);
    if (join->kind != JoinKind::kSingle) return false;
    const ColumnSet right_columns = get_available_columns(node.children[1]);
    return std::ranges::none_of(output_columns,
                                [&](ColumnId id) { return right_columns.contains(id); });
  }
  const auto* project = get_operator<ProjectOperator>(node);
  const auto* window = get_operator<WindowOperator>(node);
  return (project != nullptr && project->expressions.empty()) ||
         (window != nullptr && window->functions.empty());
}

}  // namespace

std::vector<ColumnId> remove_column_aliases(PlanNode& root, std::vector<ColumnId> output_columns) {
  ColumnSet retained_columns;
  collect_expand_keys(root, retained_columns);
  Aliases aliases;
  remove_aliases(root, retained_columns, aliases);
  for (ColumnId& column_id : output_columns) resolve_alias(aliases, column_id);
  return output_columns;
}

void prune_columns(PlanNode& node, std::vector<ColumnId> output_columns) {
  remove_unused_definitions(node, {output_columns.begin(), output_columns.end()});
  // A sort above the window may have been dropped because of is_sorted_by_window().
  if (auto* window = get_operator<WindowOperator>(node);
      window != nullptr && window->functions.empty() && window->partition_keys.empty() &&
      !window->order_keys.empty() && !window->is_input_sorted) {
    node.operation = SortOperator{std::exchange(window->order_keys, {})};
  }
  if (has_no_effect(node, output_columns)) {
    replace_by_child(node);
    return prune_columns(node, std::move(output_columns));
  }
  if (const auto* exchange = get_operator<ExchangeOperator>(node)) {
    for (const SortKey& key : exchange->merge_keys) append_unique(output_columns, key.column_id);
  }
  std::vector<ColumnId> required = output_columns;
  node.output_columns = std::move(output_columns);
  visit_column_references(node.operation, [&](ColumnId id) { append_unique(required, id); });
  for (const ColumnId column_id : get_defined_columns(node.operation))
    std::erase(required, column_id);
  // The first child gets what no other provides, so a left-deep tree is traversed only once.
  for (size_t index = node.children.size(); index-- > 1;) {
    const ColumnSet available = get_available_columns(node.children[index]);
    const auto provided = std::ranges::stable_partition(
        required, [&](ColumnId id) { return !available.contains(id); });
    prune_columns(node.children[index], {provided.begin(), provided.end()});
    required.erase(provided.begin(), provided.end());
  }
  if (!node.children.empty()) prune_columns(node.children[0], std::move(required));
}

}  // namespace mpp

#include "coordinator/query/binder/implied_order.h"

namespace mpp {
namespace {

bool is_order_preserving(PlanNode& node) {
  return get_operator<FilterOperator>(node) || get_operator<ProjectOperator>(node) ||
         get_operator<LimitOperator>(node);
}

bool is_window_without_keys(PlanNode& node) {
  const auto* window = get_operator<WindowOperator>(node);
  return window != nullptr && window->partition_keys.empty() && window->order_keys.empty();
}

// Returns whether a branch of UNION ALL has the rows of VALUES or of a PostgreSQL source.
bool has_source_order(PlanNode& node, OrderLevel level) {
  if (is_order_preserving(node) || is_window_without_keys(node)) {
    return has_source_order(node.children[0], level);
  }
  return get_operator<ValuesOperator>(node) ||
         (level >= OrderLevel::kSources && get_operator<PostgresScanOperator>(node));
}

std::vector<SortKey> number_values(QueryPlan& plan, ValuesOperator& values) {
  if (values.rows.size() < 2) return {};
  int64_t row_number = 0;
  for (std::vector<Value>& row : values.rows) row.emplace_back(++row_number);
  return {{values.columns.emplace_back(plan.add_column(kInt64Type))}};
}

// Returns whether `column_id` numbers the rows of an operator in `node`, or those of one function
// call.
bool is_row_number(PlanNode& node, ColumnId column_id) {
  if (const auto* unnest = get_operator<UnnestOperator>(node);
      unnest != nullptr && unnest->columns.back() == column_id) {
    return true;
  }
  if (const auto* window = get_operator<WindowOperator>(node);
      window != nullptr && window->partition_keys.empty() &&
      std::ranges::any_of(window->functions, [&](const WindowFunction& function) {
        return function.column_id == column_id && function.kind == WindowFunctionKind::kRowNumber;
      })) {
    return true;
  }
  return node.children.size() == 1 && is_row_number(node.children[0], column_id);
}

}  // namespace

void break_ties(QueryPlan& plan, PlanNode& node, std::vector<SortKey>& order) {
  if (order.empty() || is_row_number(node, order.back().column_id)) return;
  order.push_back({add_ranking(plan, node, WindowFunctionKind::kRowNumber, {}, order).column_id});
  node = make_node(SortOperator{order}, std::move(node));
}

std::vector<SortKey> get_output_order(PlanNode& node) {
  if (const auto* sort = get_operator<SortOperator>(node)) return sort->keys;
  const auto* unnest = get_operator<UnnestOperator>(node);
  if (unnest == nullptr && !is_order_preserving(node)) return {};
  std::vector<SortKey> order = get_output_order(node.children[0]);
  if (unnest != nullptr && (!order.empty() || has_single_row_source(node.children[0]))) {
    order.push_back({unnest->columns.back()});
  }
  return order;
}

std::vector<SortKey> define_branch_order(
    QueryPlan& plan, PlanNode& node, absl::FunctionRef<std::vector<SortKey>(size_t)> define_keys) {
  auto& append = std::get<AppendOperator>(node.operation);
  std::vector<std::vector<NamedExpression>> projections(node.children.size());
  std::vector<SortKey> order;
  const auto add_key = [&](SortKey key, absl::FunctionRef<Expression(size_t)> get_value) {
    key.column_id = append.columns.emplace_back(plan.add_column(get_value(0).type));
    order.push_back(std::move(key));
    for (size_t index = 0; index < node.children.size(); ++index) {
      append.child_columns[index].push_back(
          define_column(plan, get_value(index), projections[index]));
    }
  };
  add_key({}, [](size_t index) { return make_int64(static_cast<int64_t>(index)); });
  for (size_t branch_index = 0; branch_index < node.children.size(); ++branch_index) {
    check_plan_size(plan);
    for (const SortKey& key : define_keys(branch_index)) {
      const Expression value = make_column(plan, key.column_id);
      add_key(key,
              [&](size_t index) { return index == branch_index ? value : make_null(value.type); });
    }
  }
  for (size_t index = 0; index < node.children.size(); ++index) {
    node.children[index] =
        add_projection(std::move(node.children[index]), std::move(projections[index]));
  }
  return order;
}

std::vector<SortKey> define_row_order(QueryPlan& plan, PlanNode& node, OrderLevel level) {
  if (is_order_preserving(node) || is_window_without_keys(node)) {
    return define_row_order(plan, node.children[0], level);
  }
  if (const auto* unnest = get_operator<UnnestOperator>(node)) {
    std::vector<SortKey> order = define_row_order(plan, node.children[0], level);
    break_ties(plan, node.children[0], order);
    if (order.empty() && level != OrderLevel::kAll) return get_output_order(node);
    order.push_back({unnest->columns.back()});
    return order;
  }
  if (get_operator<AppendOperator>(node) &&
      (level == OrderLevel::kAll || std::ranges::any_of(node.children, [&](PlanNode& branch) {
         return has_single_row_source(branch) || !get_output_order(branch).empty() ||
                has_source_order(branch, level);
       }))) {
    return define_branch_order(plan, node, [&](size_t index) {
      return define_row_order(plan, node.children[index], OrderLevel::kSources);
    });
  }
  if (level >= OrderLevel::kSources) {
    if (auto* values = get_operator<ValuesOperator>(node)) return number_values(plan, *values);
    if (get_operator<PostgresScanOperator>(node)) {
      return {{add_ranking(plan, node, WindowFunctionKind::kRowNumber, {}, {}).column_id}};
    }
  }
  if (const auto* join = get_operator<JoinOperator>(node);
      join != nullptr && join->kind != JoinKind::kFull && level >= OrderLevel::kJoins) {
    return define_row_order(plan, node.children[0], level);
  }
  return get_output_order(node);
}

void restore_order(PlanNode& node, const std::vector<SortKey>& order) {
  if (order.empty() || get_output_order(node) == order) return;
  node = make_node(SortOperator{order}, std::move(node));
}

}  // namespace mpp

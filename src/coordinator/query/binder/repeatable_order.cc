#include "coordinator/query/binder/repeatable_order.h"

#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/query/binder/aggregate_expansion.h"
#include "coordinator/query/binder/implied_order.h"
#include "coordinator/query/binder/plan_copy.h"
#include "coordinator/query/binder/window_order.h"

namespace mpp {
namespace {

struct RowOrder {
  std::vector<SortKey> keys;
  // No two rows tie.
  bool is_unique = false;
};

RowOrder prepend_keys(const std::vector<SortKey>& keys, const RowOrder& order) {
  RowOrder result{.is_unique = order.is_unique};
  append_keys(result.keys, keys);
  append_keys(result.keys, order.keys);
  return result;
}

RowOrder define_loop_order(QueryPlan& plan, PlanNode& node, std::vector<ColumnId> columns);

// As define_loop_order(), followed by the values of `columns`.
RowOrder define_total_order(QueryPlan& plan, PlanNode& node, const std::vector<ColumnId>& columns) {
  if (has_single_row_source(node)) return {.is_unique = true};
  RowOrder order = define_loop_order(plan, node, columns);
  if (order.is_unique) return order;
  const ColumnSet available_columns = get_available_columns(node);
  for (const ColumnId column_id : columns) {
    if (available_columns.contains(column_id)) append_keys(order.keys, {{column_id}});
  }
  return order;
}

RowOrder define_unnest_order(QueryPlan& plan, PlanNode& node,
                             const std::vector<ColumnId>& columns) {
  RowOrder order = define_total_order(plan, node.children[0], columns);
  if (!order.is_unique) {
    // Equal input rows are numbered, so that the elements of each stay together.
    std::vector<ColumnId> keys;
    for (const SortKey& key : order.keys) keys.push_back(key.column_id);
    order.keys.push_back(
        {add_ranking(plan, node.children[0], WindowFunctionKind::kRowNumber, keys, {}).column_id});
  }
  order.keys.push_back({std::get<UnnestOperator>(node.operation).columns.back()});
  return {std::move(order.keys), true};
}

RowOrder define_join_order(QueryPlan& plan, PlanNode& node, const std::vector<ColumnId>& columns) {
  const bool has_inner_loop = passes_child_columns(node.operation, 1) &&
                              std::get<JoinOperator>(node.operation).kind != JoinKind::kSingle;
  const RowOrder inner_order =
      has_inner_loop ? define_loop_order(plan, node.children[1], columns) : RowOrder{};
  RowOrder order = inner_order.keys.empty() ? define_loop_order(plan, node.children[0], columns)
                                            : define_total_order(plan, node.children[0], columns);
  append_keys(order.keys, inner_order.keys);
  return {std::move(order.keys)};
}

RowOrder define_append_order(QueryPlan& plan, PlanNode& node,
                             const std::vector<ColumnId>& columns) {
  const AppendOperator& append = std::get<AppendOperator>(node.operation);
  return {define_branch_order(plan, node, [&](size_t branch_index) {
    std::vector<ColumnId> branch_columns;
    for (size_t index = 0; index < append.columns.size(); ++index) {
      if (contains(columns, append.columns[index])) {
        branch_columns.push_back(append.child_columns[branch_index][index]);
      }
    }
    return define_loop_order(plan, node.children[branch_index], std::move(branch_columns)).keys;
  })};
}

// Returns the part of the order that the operators of `node` determine. A table or a grouping has
// none. `columns` are those that the operators above `node` read.
RowOrder define_loop_order(QueryPlan& plan, PlanNode& node, std::vector<ColumnId> columns) {
  if (get_operator<AppendOperator>(node)) return define_append_order(plan, node, columns);
  // The binder has made the order below a limit repeatable.
  if (get_operator<LimitOperator>(node)) return {get_output_order(node)};
  if (get_operator<ValuesOperator>(node) || get_operator<PostgresScanOperator>(node)) {
    return {define_row_order(plan, node, OrderLevel::kSources), true};
  }
  visit_column_references(node.operation, [&](ColumnId id) { append_unique(columns, id); });
  if (get_operator<UnnestOperator>(node)) return define_unnest_order(plan, node, columns);
  if (get_operator<JoinOperator>(node)) return define_join_order(plan, node, columns);
  std::vector<SortKey> keys;
  if (const auto* sort = get_operator<SortOperator>(node)) {
    keys = sort->keys;
  } else if (auto* window = get_operator<WindowOperator>(node)) {
    for (const ColumnId key : window->partition_keys) keys.push_back({key});
    append_keys(keys, window->order_keys);
    if (has_positional_function(*window)) {
      // Equal input rows get different results, which must leave in the window's own order.
      append_keys(keys, define_total_order(plan, node.children[0], columns).keys);
      append_keys(keys, {{add_row_number(plan, *window)}});
      return {std::move(keys), true};
    }
  } else if (!get_operator<FilterOperator>(node) && !get_operator<ProjectOperator>(node)) {
    return {};
  }
  return prepend_keys(keys, define_loop_order(plan, node.children[0], std::move(columns)));
}

// The other functions that an UnnestOperator runs return parts of their argument.
bool is_series(const UnnestOperator& unnest) {
  if (unnest.call.kind == ExpressionKind::kFunction)
    return unnest.call.text.starts_with("generate_series");
  const auto* call =
      as<FuncExpr>(call_postgres([&] { return stringToNode(unnest.call.text.c_str()); }));
  return IsA(call, FuncExpr) && get_builtin_name(call->funcid) == "generate_series";
}

// `conjuncts` are the filters above `node`.
bool multiplies_rows(PlanNode& node, std::vector<const Expression*> conjuncts) {
  if (const auto* filter = get_operator<FilterOperator>(node)) {
    for (const Expression& conjunct : filter->filters) conjuncts.push_back(&conjunct);
  } else if (const auto* unnest = get_operator<UnnestOperator>(node)) {
    if (is_series(*unnest)) return true;
  } else if (const auto* join = get_operator<JoinOperator>(node)) {
    const ColumnSet left = get_available_columns(node.children[0]);
    const ColumnSet right = get_available_columns(node.children[1]);
    if (join->kind == JoinKind::kInner && join->conditions.empty() &&
        std::ranges::none_of(node.children, has_single_row_source) &&
        std::ranges::all_of(conjuncts, [&](const Expression* conjunct) {
          return reads_only(*conjunct, left) || reads_only(*conjunct, right);
        })) {
      return true;
    }
    for (const Expression& conjunct : join->conditions) conjuncts.push_back(&conjunct);
  } else if (!get_operator<ProjectOperator>(node) && !get_operator<AppendOperator>(node)) {
    return false;
  }
  return std::ranges::any_of(node.children,
                             [&](PlanNode& child) { return multiplies_rows(child, conjuncts); });
}

}  // namespace

void append_keys(std::vector<SortKey>& order, const std::vector<SortKey>& keys) {
  for (const SortKey& key : keys) {
    if (!contains(order | std::views::transform(&SortKey::column_id), key.column_id)) {
      order.push_back(key);
    }
  }
}

void append_repeatable_order(QueryPlan& plan, PlanNode& node, const std::vector<ColumnId>& columns,
                             std::vector<SortKey>& order) {
  append_keys(order, define_total_order(plan, node, columns).keys);
}

void sort_repeatably(QueryPlan& plan, PlanNode& node, const std::vector<ColumnId>& columns) {
  restore_order(node, define_total_order(plan, node, columns).keys);
}

void preserve_loop_order(QueryPlan& plan, PlanNode& node, const std::vector<ColumnId>& columns) {
  if (!is_repeatable(plan, node)) restore_order(node, define_loop_order(plan, node, columns).keys);
}

bool multiplies_rows(PlanNode& node) { return multiplies_rows(node, {}); }

}  // namespace mpp

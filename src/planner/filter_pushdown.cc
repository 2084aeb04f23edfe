#include "planner/filter_pushdown.h"

#include <array>

#include "execution/expression_evaluator.h"
#include "planner/disjunctions.h"
#include "planner/expression_constructors.h"
#include "planner/plan_tree.h"
#include "planner/predicates.h"
#include "planner/value_identity.h"
#include "planner/window_rewrites.h"

namespace mpp {
namespace {

using Filters = std::vector<Expression>;

// Removes and returns the non-volatile filters that satisfy `predicate`.
template <typename Predicate>
Filters extract_filters(Filters& filters, Predicate predicate) {
  Filters extracted;
  for (Expression& filter : std::exchange(filters, {})) {
    (predicate(filter) && !is_volatile(filter) ? extracted : filters).push_back(std::move(filter));
  }
  return extracted;
}

Filters extract_filters_on(Filters& filters, const ColumnSet& columns) {
  return extract_filters(filters, [&](const Expression& f) { return reads_only(f, columns); });
}

// As extract_filters_on(), but only the filters that data nodes can evaluate.
Filters extract_node_filters_on(Filters& filters, const ColumnSet& columns) {
  return extract_filters(filters, [&](const Expression& filter) {
    return reads_only(filter, columns) && !is_coordinator_only(filter);
  });
}

Filters merge_filters(Filters inner, Filters outer) {
  std::ranges::move(outer, std::back_inserter(inner));
  return split_conjuncts(std::move(inner));
}

bool can_pass_barrier(const Expression& filter) {
  bool has_postgres_call = false;
  visit_expression(filter, [&](const Expression& part) {
    has_postgres_call = has_postgres_call || part.kind == ExpressionKind::kPostgresCall;
  });
  return !has_postgres_call && !can_raise_error(filter) && !distinguishes_equal_values(filter);
}

bool is_empty(PlanNode& node) {
  if (get_operator<ProjectOperator>(node) != nullptr) return is_empty(node.children[0]);
  const auto* values = get_operator<ValuesOperator>(node);
  return values != nullptr && values->rows.empty();
}

bool has_single_row(PlanNode& node) {
  if (get_operator<ProjectOperator>(node) != nullptr) return has_single_row(node.children[0]);
  const auto* aggregate = get_operator<AggregateOperator>(node);
  return aggregate != nullptr && aggregate->keys.empty() && !aggregate->is_partial;
}

// Returns the comparisons with constants in the filters at the top of `node`.
Filters list_applied_comparisons(PlanNode& node) {
  if (get_operator<ProjectOperator>(node) != nullptr)
    return list_applied_comparisons(node.children[0]);
  const auto* filter = get_operator<FilterOperator>(node);
  if (filter == nullptr || filter->is_barrier) return {};
  Filters comparisons = split_conjuncts(filter->filters);
  std::erase_if(comparisons, std::not_fn(is_constant_comparison));
  return comparisons;
}

class FilterPushdown {
 public:
  explicit FilterPushdown(QueryPlan& plan) : plan_(plan) {}

  // Returns the rows of `node` that pass `filters`, which are split into conjuncts.
  PlanNode push_filters(PlanNode node, Filters filters) {
    if (std::ranges::any_of(filters, is_never_true))
      return {ValuesOperator{list_available_columns(node)}};
    if (auto* filter = get_operator<FilterOperator>(node)) {
      Filters own_filters = std::exchange(filter->filters, {});
      if (!filter->is_barrier) {
        return push_filters(std::move(node.children[0]),
                            merge_filters(std::move(own_filters), std::move(filters)));
      }
      // The empty barrier stays, so that join reordering does not cross it either.
      node.children[0] = push_filters(
          std::move(node.children[0]),
          merge_filters(std::move(own_filters), extract_filters(filters, can_pass_barrier)));
      return add_filter(std::move(node), std::move(filters));
    }
    if (get_operator<JoinOperator>(node) != nullptr) {
      return push_into_join(std::move(node), std::move(filters));
    }
    if (auto* scan = get_operator<ScanOperator>(node)) {
      filters = merge_filters(std::move(scan->filters), std::move(filters));
      scan->filters = extract_filters(filters, std::not_fn(is_coordinator_only));
      node = rewrite_disjunctions(plan_, std::move(node));
    } else if (auto* append = get_operator<AppendOperator>(node)) {
      push_into_append(node, *append, extract_filters(filters, std::not_fn(is_coordinator_only)));
    } else if (!node.children.empty()) {
      if (auto* window = get_operator<WindowOperator>(node)) set_rank_limit(*window, filters);
      Filters pushed = extract_child_filters(node, filters);
      node.children[0] = push_filters(std::move(node.children[0]), std::move(pushed));
    }
    return add_filter(std::move(node), std::move(filters));
  }

 private:
  // Removes the filters that may run below the one-child `node`, and returns them in its terms.
  static Filters extract_child_filters(PlanNode& node, Filters& filters) {
    if (filters.empty()) return {};
    if (const auto* project = get_operator<ProjectOperator>(node)) {
      ColumnSet columns = get_available_columns(node);
      ColumnDefinitions definitions;
      for (const auto& [column_id, expression] : project->expressions) {
        if (is_coordinator_only(expression)) columns.erase(column_id);
        definitions.emplace(column_id, expression);
      }
      // Substitution through stacked projections can grow a filter exponentially.
      Filters pushed = extract_filters(filters, [&](const Expression& filter) {
        size_t node_count = 0;
        visit_expression(filter,
                         [&](const Expression& part) { node_count += !part.arguments.empty(); });
        return node_count <= kMaxSubstitutedNodeCount && reads_only(filter, columns);
      });
      for (Expression& filter : pushed) substitute_columns(filter, definitions);
      return merge_filters({}, std::move(pushed));
    }
    if (get_operator<UnnestOperator>(node) != nullptr) {
      const ColumnSet columns = get_available_columns(node.children[0]);
      return extract_node_filters_on(filters, columns);
    }
    const auto* sort = get_operator<SortOperator>(node);
    if (sort != nullptr && !sort->row_limit) {
      return extract_filters(filters, std::not_fn(is_coordinator_only));
    }
    // A filter on the keys removes whole groups or partitions.
    std::span<const ColumnId> keys;
    if (const auto* aggregate = get_operator<AggregateOperator>(node)) keys = aggregate->keys;
    if (const auto* window = get_operator<WindowOperator>(node)) keys = window->partition_keys;
    if (keys.empty()) return {};
    const ColumnSet columns(keys.begin(), keys.end());
    return extract_node_filters_on(filters, columns);
  }

  void push_into_append(PlanNode& node, AppendOperator& append, const Filters& filters) {
    for (size_t child_index = node.children.size(); child_index-- > 0;) {
      ColumnDefinitions definitions;
      for (size_t index = 0; index < append.columns.size(); ++index) {
        definitions.emplace(append.columns[index],
                            make_column(plan_, append.child_columns[child_index][index]));
      }
      Filters child_filters = filters;
      for (Expression& filter : child_filters) substitute_columns(filter, definitions);
      PlanNode& child = node.children[child_index];
      child = push_filters(std::move(child), std::move(child_filters));
      if (is_empty(child) && node.children.size() > 1) {
        const auto offset = static_cast<ptrdiff_t>(child_index);
        node.children.erase(node.children.begin() + offset);
        append.child_columns.erase(append.child_columns.begin() + offset);
      }
    }
  }

  // Turns a mark join into a semi or anti join if a filter tests the mark. Returns the definition
  // of the mark, which is then constant.
  std::optional<NamedExpression> simplify_mark_join(JoinOperator& join, Filters& filters) const {
    const auto is_mark = [&](const Expression& filter) {
      return filter.kind == ExpressionKind::kColumn && filter.column_id == join.mark_column;
    };
    const auto is_negated_mark = [&](const Expression& filter) {
      return filter.kind == ExpressionKind::kNot && is_mark(filter.arguments[0]);
    };
    if (std::erase_if(filters, is_mark) > 0) {
      join.kind = JoinKind::kSemi;
      if (const auto columns = std::exchange(join.in_columns, std::nullopt)) {
        join.conditions.push_back(make_comparison(Comparison::kEqual,
                                                  make_column(plan_, columns->first),
                                                  make_column(plan_, columns->second)));
      }
    } else if (!join.in_columns && std::erase_if(filters, is_negated_mark) > 0) {
      join.kind = JoinKind::kAnti;
    } else {
      return std::nullopt;
    }
    return {{join.mark_column, make_constant(int64_t{join.kind == JoinKind::kSemi}, kBoolType)}};
  }

  static void simplify_join_kind(PlanNode& node, JoinOperator& join, const Filters& filters,
                                 std::array<ColumnSet, 2>& columns) {
    using enum JoinKind;
    const auto is_rejected = [&](size_t side) {
      return std::ranges::any_of(
          filters, [&](const Expression& f) { return is_null_rejecting(f, columns[side]); });
    };
    if (join.kind == kFull && is_rejected(0)) join.kind = kLeft;
    if (join.kind == kFull && is_rejected(1)) join.kind = kRight;
    if (join.kind == kRight || join.kind == kRightSemi || join.kind == kRightAnti) {
      join.kind = *get_swapped_kind(join.kind);
      std::swap(node.children[0], node.children[1]);
      std::swap(columns[0], columns[1]);
    }
    if (join.kind == kSingle && has_single_row(node.children[1])) join.kind = kLeft;
    if (join.kind == kLeft && is_rejected(1)) join.kind = kInner;
  }

  // Simplifies the outer joins in `node`, whose rows matter only if they can meet `conditions`.
  static void reduce_outer_joins(PlanNode& node, const Filters& conditions) {
    using enum JoinKind;
    const auto* filter = get_operator<FilterOperator>(node);
    if (get_operator<ProjectOperator>(node) != nullptr ||
        (filter != nullptr && !filter->is_barrier))
      return reduce_outer_joins(node.children[0], conditions);
    auto* join = get_operator<JoinOperator>(node);
    if (join == nullptr) return;
    if (join->kind == kLeft || join->kind == kFull) {
      std::array columns{get_available_columns(node.children[0]),
                         get_available_columns(node.children[1])};
      simplify_join_kind(node, *join, conditions, columns);
    }
    if (join->kind == kInner) reduce_outer_joins(node.children[1], conditions);
    if (contains(std::array{kInner, kLeft, kSemi, kAnti, kSingle, kMark}, join->kind))
      reduce_outer_joins(node.children[0], conditions);
  }

  // Adds the filters on one side that follow from the `facts` about the joined rows.
  static void append_implied_filters(std::span<const Expression* const> facts,
                                     const ColumnSet& columns, Filters& filters) {
    Filters implied;
    for (Expression& filter : derive_constant_comparisons(facts)) {
      if (reads_only(filter, columns)) implied.push_back(std::move(filter));
    }
    for (const Expression* fact : facts) {
      if (fact->kind != ExpressionKind::kOr || reads_only(*fact, columns)) continue;
      if (auto filter = derive_disjunction(*fact, columns)) implied.push_back(std::move(*filter));
    }
    if (!implied.empty()) filters = merge_filters(std::move(filters), std::move(implied));
  }

  // A condition on the rows that an outer join preserves stays in the join. If the join has no
  // other key, that condition becomes one, which is true on the other side. It is then evaluated
  // once per row instead of once per pair.
  void convert_conditions_to_keys(PlanNode& node, const std::array<ColumnSet, 2>& columns) {
    Filters& conditions = std::get<JoinOperator>(node.operation).conditions;
    if (std::ranges::any_of(conditions, [&](const Expression& condition) {
          return reads_any(condition, columns[0]) && reads_any(condition, columns[1]);
        })) {
      return;
    }
    Filters keys;
    for (const size_t side : {0, 1}) {
      Filters own_conditions = extract_node_filters_on(conditions, columns[side]);
      if (own_conditions.empty()) continue;
      const auto project = [&](size_t index, Expression value) {
        const ColumnId column_id = plan_.add_column(kBoolType);
        node.children[index] =
            add_projection(std::move(node.children[index]), {{column_id, std::move(value)}});
        return make_column(plan_, column_id);
      };
      Expression key = project(side, make_and(std::move(own_conditions)));
      keys.push_back(make_comparison(Comparison::kEqual, std::move(key),
                                     project(1 - side, make_boolean(true))));
    }
    std::ranges::move(keys, std::back_inserter(conditions));
  }

  PlanNode push_into_join(PlanNode node, Filters filters) {
    using enum JoinKind;
    auto& join = std::get<JoinOperator>(node.operation);
    if (join.kind == kMark) {
      if (std::optional<NamedExpression> mark = simplify_mark_join(join, filters)) {
        return push_filters(add_projection(std::move(node), {std::move(*mark)}),
                            std::move(filters));
      }
    }
    std::array columns{get_available_columns(node.children[0]),
                       get_available_columns(node.children[1])};
    simplify_join_kind(node, join, filters, columns);
    Filters& conditions = join.conditions;
    conditions = merge_filters(
        std::move(conditions),
        extract_filters(filters, [&](const Expression&) { return join.kind == kInner; }));

    std::array<Filters, 2> pushed;
    if (join.kind != kFull) {
      const bool drops_left_rows = join.kind == kInner || join.kind == kSemi;
      pushed[0] =
          merge_filters(drops_left_rows ? extract_filters_on(conditions, columns[0]) : Filters{},
                        extract_filters_on(filters, columns[0]));
      pushed[1] = extract_filters_on(conditions, columns[1]);
      if (drops_left_rows) reduce_outer_joins(node.children[0], conditions);
      reduce_outer_joins(node.children[1], conditions);
      // The binder puts the join of a subquery in the target list above the WHERE clause.
      Filters applied = drops_left_rows ? Filters{} : list_applied_comparisons(node.children[0]);
      for (const size_t side : {1, 0}) {
        std::vector<const Expression*> facts;
        for (const Filters* list : {&pushed[0], &pushed[1], &conditions, &applied}) {
          for (const Expression& fact : *list) facts.push_back(&fact);
        }
        if (side == 1 || drops_left_rows)
          append_implied_filters(facts, columns[side], pushed[side]);
      }
    }
    for (const size_t side : {0, 1}) {
      node.children[side] = push_filters(std::move(node.children[side]), std::move(pushed[side]));
    }
    if (join.kind != kInner) convert_conditions_to_keys(node, columns);
    return add_filter(std::move(node), std::move(filters));
  }

  static constexpr size_t kMaxSubstitutedNodeCount = 1000;
  QueryPlan& plan_;
};

}  // namespace

PlanNode push_down_filters(QueryPlan& plan, PlanNode root) {
  return FilterPushdown(plan).push_filters(std::move(root), {});
}

void restrict_shared_plan(QueryPlan& plan, uint32_t plan_index) {
  size_t scan_count = 0;
  Filters branches;
  const auto add_branch = [&](PlanNode& node) {
    const auto* filter = get_operator<FilterOperator>(node);
    const auto* scan =
        get_operator<SharedScanOperator>(filter != nullptr ? node.children[0] : node);
    if (scan == nullptr || scan->plan_index != plan_index) return;
    if (filter == nullptr) {
      ++scan_count;
      return;
    }
    Filters conjuncts;
    std::ranges::copy_if(filter->filters, std::back_inserter(conjuncts), can_pass_barrier);
    ColumnMap source_columns;
    for (size_t index = 0; index < scan->columns.size(); ++index) {
      source_columns[scan->columns[index]] = scan->source_columns[index];
    }
    rename_columns(branches.emplace_back(make_and(std::move(conjuncts))), source_columns);
  };
  visit_roots(plan, [&](PlanNode& root) { visit_plan(root, add_branch); });
  if (branches.empty() || branches.size() < scan_count) return;
  PlanNode& root = plan.shared_plans[plan_index].root;
  root = add_filter(std::move(root),
                    {make_operation(ExpressionKind::kOr, kBoolType, std::move(branches))});
  root.output_columns = root.children[0].output_columns;
}

}  // namespace mpp

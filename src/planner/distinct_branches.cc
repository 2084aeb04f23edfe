#include "planner/distinct_branches.h"

#include "planner/cardinality.h"
#include "planner/filter_pushdown.h"
#include "planner/plan_tree.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

// With fewer rows, the further exchanges cost more than the branches save.
constexpr double kMinRowsPerNode = 50'000;
// Deduplicating an expanded row costs more than scanning this many.
constexpr double kMaxScannedRowsPerRow = 16;
constexpr size_t kMaxBranchCount = 8;

bool reads_string(const Expression& expression) {
  return expression.kind == ExpressionKind::kFunction &&
         std::ranges::any_of(expression.arguments, [](const Expression& argument) {
           return get_physical_type(argument.type.id) == PhysicalType::kString;
         });
}

bool is_unrepeatable(const Expression& expression) {
  return is_coordinator_only(expression) ||
         has_subexpression(expression, [](const Expression& part) {
           return part.kind == ExpressionKind::kPostgresCall;
         });
}

// Returns whether `node` has only scans of current rows, and operators that keep no state.
bool is_repeatable(PlanNode& node) {
  const auto* scan = get_operator<ScanOperator>(node);
  const auto* join = get_operator<JoinOperator>(node);
  const bool is_known =
      (scan != nullptr && scan->sample_fraction == 1 && !scan->versions.from_snapshot) ||
      (join != nullptr && (join->kind == JoinKind::kInner || join->kind == JoinKind::kLeft)) ||
      get_operator<FilterOperator>(node) != nullptr ||
      get_operator<ProjectOperator>(node) != nullptr;
  return is_known && std::ranges::all_of(node.children, is_repeatable);
}

// Joins are assumed to follow foreign keys, so that all filters reduce the largest table.
bool is_cheap_to_repeat(QueryPlan& plan, PlanNode input, const OptimizerInput& statistics) {
  CardinalityEstimator estimator(plan, statistics);
  double scanned_row_count = 0;
  double max_row_count = 0;
  double selectivity = 1;
  const auto apply_filter = [&](const Expression& filter) {
    selectivity *=
        has_subexpression(filter, reads_string) ? 0 : estimator.estimate_selectivity(filter);
  };
  input = push_down_filters(plan, std::move(input));
  visit_plan(input, [&](PlanNode& node) {
    if (const auto* filter = get_operator<FilterOperator>(node))
      std::ranges::for_each(filter->filters, apply_filter);
    const auto* scan = get_operator<ScanOperator>(node);
    if (scan == nullptr) return;
    const TableInfo& table = statistics.tables.at(scan->table_index);
    estimator.describe_scan(*scan);
    // Bounds of the first sort column skip the other rows.
    std::vector<Expression> bounds;
    for (const Expression& filter : scan->filters) {
      const bool is_bound = is_constant_comparison(filter) && !table.sort_columns.empty() &&
                            estimator.get_column(filter.arguments[0].column_id).column_number ==
                                table.sort_columns[0];
      is_bound ? bounds.push_back(filter) : apply_filter(filter);
    }
    const double row_count = table.row_count * estimator.estimate_selectivity(bounds);
    scanned_row_count += row_count;
    max_row_count = std::max(max_row_count, row_count);
  });
  return max_row_count * selectivity >= std::max(kMinRowsPerNode * statistics.node_count,
                                                 scanned_row_count / kMaxScannedRowsPerRow);
}

// Returns the aggregates of each distinct argument, and those without one.
std::vector<std::vector<Aggregate>> list_branches(const AggregateOperator& grouping) {
  const auto get_distinct_input = [](const Aggregate& aggregate) {
    return aggregate.is_distinct ? std::optional(std::tuple(aggregate.argument, aggregate.filter,
                                                            aggregate.distinct_fields))
                                 : std::nullopt;
  };
  std::vector<std::vector<Aggregate>> branches;
  for (const Aggregate& aggregate : grouping.aggregates) {
    const auto branch = std::ranges::find(
        branches, get_distinct_input(aggregate),
        [&](const std::vector<Aggregate>& other) { return get_distinct_input(other[0]); });
    (branch == branches.end() ? branches.emplace_back() : *branch).push_back(aggregate);
  }
  return branches;
}

// Each branch has the same groups, and emits NULL for the aggregates of the others.
PlanNode combine_branches(QueryPlan& plan, const AggregateOperator& grouping, const PlanNode& input,
                          const std::vector<std::vector<Aggregate>>& branches) {
  AggregateOperator combining{.keys = grouping.keys};
  AppendOperator append{.columns = grouping.keys};
  for (const Aggregate& aggregate : grouping.aggregates) {
    append.columns.push_back(plan.add_column(plan.column_types[aggregate.column_id]));
    combining.aggregates.push_back(
        {aggregate.column_id, AggregateFunction::kAnyValue, append.columns.back()});
  }
  PlanNode rows;
  for (const std::vector<Aggregate>& aggregates : branches) {
    PlanNode branch = make_node(AggregateOperator{grouping.keys, aggregates}, input);
    const ColumnMap new_ids = renumber_columns(plan, branch);
    std::vector<ColumnId>& columns = append.child_columns.emplace_back();
    for (const ColumnId key : grouping.keys) columns.push_back(new_ids.at(key));
    std::vector<NamedExpression> nulls;
    for (const Aggregate& aggregate : grouping.aggregates) {
      if (const auto entry = new_ids.find(aggregate.column_id); entry != new_ids.end()) {
        columns.push_back(entry->second);
        continue;
      }
      const Type type = plan.column_types[aggregate.column_id];
      nulls.push_back({columns.emplace_back(plan.add_column(type)), make_constant({}, type)});
    }
    rows.children.push_back(add_projection(std::move(branch), std::move(nulls)));
  }
  rows.operation = std::move(append);
  return make_node(std::move(combining), std::move(rows));
}

}  // namespace

void branch_distinct_aggregates(QueryPlan& plan, PlanNode& root, const OptimizerInput& input) {
  visit_plan(root, [&](PlanNode& node) {
    const auto* grouping = get_operator<AggregateOperator>(node);
    if (grouping == nullptr || !grouping->grouping_sets.empty() ||
        std::ranges::count_if(grouping->aggregates, &Aggregate::is_distinct) < 2) {
      return;
    }
    const std::vector<std::vector<Aggregate>> branches = list_branches(*grouping);
    const auto is_distinct = [](const std::vector<Aggregate>& branch) {
      return branch[0].is_distinct;
    };
    PlanNode& rows = node.children[0];
    if (std::ranges::count_if(branches, is_distinct) < 2 || branches.size() > kMaxBranchCount ||
        !is_repeatable(rows) || has_expression(rows, is_unrepeatable) ||
        !is_cheap_to_repeat(plan, rows, input)) {
      return;
    }
    std::vector<ColumnId> output_columns = node.output_columns;
    node = combine_branches(plan, *grouping, rows, branches);
    node.output_columns = std::move(output_columns);
  });
}

}  // namespace mpp

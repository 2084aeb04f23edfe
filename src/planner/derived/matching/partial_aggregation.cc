#include "planner/derived/matching/partial_aggregation.h"

#include "planner/cardinality.h"
#include "planner/expression_constructors.h"
#include "planner/plan_tree.h"

namespace mpp {
namespace {

constexpr double kMinRowsPerGroup = 16;

// Returns the value of `aggregate` for a group of one row.
std::optional<Expression> make_single_row_value(const QueryPlan& plan, const Aggregate& aggregate) {
  if (aggregate.filter) return std::nullopt;
  if (aggregate.function == AggregateFunction::kCountRows) return make_int64(1);
  if (aggregate.function != AggregateFunction::kSum) return std::nullopt;
  return make_numeric_cast(make_column(plan, *aggregate.argument));
}

}  // namespace

void omit_ineffective_aggregation(QueryPlan& plan, const OptimizerInput& input, PlanNode& node) {
  const auto* grouping = get_operator<AggregateOperator>(node);
  if (grouping == nullptr || !grouping->is_partial) return;
  const auto* scan = get_operator<ScanOperator>(node.children[0]);
  if (scan == nullptr) return;
  CardinalityEstimator estimator(plan, input);
  const double row_count = estimator.describe_scan(*scan);
  if (kMinRowsPerGroup * estimator.estimate_group_count(grouping->keys, row_count) <= row_count)
    return;
  std::vector<NamedExpression> values;
  for (const Aggregate& aggregate : grouping->aggregates) {
    std::optional<Expression> value = make_single_row_value(plan, aggregate);
    if (!value) return;
    values.push_back({aggregate.column_id, std::move(*value)});
  }
  node = add_projection(std::move(node.children[0]), std::move(values));
}

}  // namespace mpp

#include "planner/derived/matching/logical_cost.h"

#include "planner/cardinality.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

// A scan's setup on each node.
constexpr double kScanStartCost = 10'000;
// Each is per row. A change scan also reads versions, and rows that are not encoded yet.
constexpr double kChangeScanCost = 4;
constexpr double kDecodingCost = 2;
constexpr double kJoinCost = 2;
constexpr double kGroupingCost = 2;
constexpr double kAggregateCost = 0.5;

struct TreeEstimate {
  double cost = 0;
  double row_count = 0;
};

class LogicalCostModel {
 public:
  LogicalCostModel(const QueryPlan& plan, const OptimizerInput& input)
      : input_(input), estimator_(plan, input) {}

  // A join is assumed to emit as many rows as its larger input, as one by a foreign key does.
  TreeEstimate estimate_tree(const PlanNode& node) {
    if (const auto* scan = std::get_if<ScanOperator>(&node.operation)) return estimate_scan(*scan);
    TreeEstimate total;
    double max_row_count = 0;
    for (const PlanNode& child : node.children) {
      const auto [cost, row_count] = estimate_tree(child);
      total = {total.cost + cost, total.row_count + row_count};
      max_row_count = std::max(max_row_count, row_count);
    }
    if (std::holds_alternative<JoinOperator>(node.operation)) {
      return {total.cost + kJoinCost * total.row_count, max_row_count};
    }
    if (const auto* grouping = std::get_if<AggregateOperator>(&node.operation)) {
      total.cost +=
          total.row_count *
          (kGroupingCost + kAggregateCost * static_cast<double>(grouping->aggregates.size()));
    }
    return total;
  }

 private:
  // Returns the fraction of the table that the filters on its first sort column do not prune.
  double estimate_read_fraction(const ScanOperator& scan, const TableInfo& table) {
    if (table.sort_columns.empty()) return 1;
    std::vector<Expression> bounds;
    std::ranges::copy_if(scan.filters, std::back_inserter(bounds), [&](const Expression& filter) {
      return is_constant_comparison(filter) &&
             estimator_.get_column(filter.arguments[0].column_id).column_number ==
                 table.sort_columns[0];
    });
    return estimator_.estimate_selectivity(bounds);
  }

  TreeEstimate estimate_scan(const ScanOperator& scan) {
    const TableInfo& table = input_.tables.at(scan.table_index);
    const double row_count = estimator_.describe_scan(scan);
    const double row_cost =
        scan.versions.from_snapshot ? kChangeScanCost : estimate_read_fraction(scan, table);
    return {
        kScanStartCost * input_.node_count + row_cost * table.row_count + kDecodingCost * row_count,
        row_count};
  }

  const OptimizerInput& input_;
  CardinalityEstimator estimator_;
};

}  // namespace

double estimate_logical_cost(const QueryPlan& plan, const OptimizerInput& input,
                             const PlanNode& node) {
  return LogicalCostModel(plan, input).estimate_tree(node).cost;
}

}  // namespace mpp

#include "planner/plan_cost.h"

#include "execution/join/join_layout.h"
#include "planner/cardinality.h"
#include "planner/distribution.h"
#include "planner/node_placeholders.h"
#include "planner/predicates.h"
#include "planner/scan_distribution.h"
#include "storage/encoding/row_selection.h"

namespace mpp {
namespace {

// For each row: a filter on packed integers or dictionary codes, any other filter, and decoding.
constexpr double kPackedFilterCost = 0.6;
constexpr double kDecodedFilterCost = 7;
constexpr double kDecodedColumnCost = 1;
// Decoding the first value of a column in a row group, which misses the processor's caches.
constexpr double kSparseValueCost = 1000;
// A scan reads at least one row group of each sorted segment.
constexpr double kMinReadFraction = 0.01;
// Each value of a sort column forms a run in each shard, or in each this many rows of a large one.
constexpr double kSortedRowCount = 8e6;
constexpr double kShardsPerNode = 4;
// Skipping to a run costs about as much as reading this many rows.
constexpr double kRowsPerSkip = 4000;
constexpr double kAggregatedRowCost = 4;
constexpr double kGroupCost = 30;
constexpr double kSortedRowCost = 30;
constexpr double kSentColumnBytes = 3;
constexpr double kMaxCachedRowCount = 4e6;

bool is_time(TypeId type_id) {
  return type_id == TypeId::kDate || type_id == TypeId::kTimestamp ||
         type_id == TypeId::kTimestampTz;
}

// What the filters of a scan say about one of its columns.
struct ColumnRestriction {
  double selectivity = 1;
  // The fraction of the rows that a storage must read if it is sorted by the column.
  double read_fraction = 1;
  // The column has one of a few given values.
  bool is_enumerated = false;
  // The number of scattered values that a join's filter selects, or 0 if that does not prune.
  double join_key_count = 0;
  double filter_cost = 0;
};

ColumnRestriction describe_restriction(const ScanOperator& scan, const ScanColumn& column,
                                       std::span<const JoinFilterEstimate> join_filters,
                                       const TableInfo& table, CardinalityEstimator& estimator) {
  constexpr double kMaxDictionaryEntryCount = 65'536;
  constexpr double kMaxPruningKeyCount = 256;
  ColumnRestriction restriction;
  std::vector<Expression> comparisons;
  for (const Expression& filter : scan.filters) {
    if (!is_constant_comparison(filter) || filter.arguments[0].column_id != column.column_id)
      continue;
    comparisons.push_back(filter);
    restriction.is_enumerated |= is_equality(filter) || filter.kind == ExpressionKind::kInList;
  }
  const TypeId type_id = column.schema.type.id;
  if (!comparisons.empty()) {
    restriction.read_fraction = restriction.selectivity =
        estimator.estimate_selectivity(comparisons);
    const auto statistics = table.column_statistics.find(column.schema.column_number);
    const bool is_packed = get_physical_type(type_id) == PhysicalType::kInt64 ||
                           (statistics != table.column_statistics.end() &&
                            statistics->second.distinct_count <= kMaxDictionaryEntryCount);
    restriction.filter_cost = is_packed ? kPackedFilterCost : kDecodedFilterCost;
  }
  for (const JoinFilterEstimate& filter : join_filters) {
    if (filter.column_id != column.column_id) continue;
    restriction.selectivity *= filter.selectivity;
    restriction.filter_cost += 2 * kPackedFilterCost;
    // A calendar table usually selects ranges, whereas the keys of another table are scattered.
    if (!is_time(type_id) && filter.key_count > kMaxPruningKeyCount) continue;
    restriction.read_fraction *= filter.selectivity;
    if (!is_time(type_id)) restriction.join_key_count = filter.key_count;
  }
  return restriction;
}

using Restrictions = std::map<ColumnNumber, ColumnRestriction>;

double estimate_read_fraction(const ScanLayout& layout, Restrictions& restrictions,
                              uint32_t node_count) {
  double fraction = 1;
  double run_count = 0;
  for (const ColumnNumber column : layout.sort_columns) {
    const ColumnRestriction& restriction = restrictions[column];
    fraction *= restriction.read_fraction;
    if (restriction.is_enumerated) continue;
    if (restriction.join_key_count == 0 || run_count > 0) break;
    run_count = restriction.join_key_count *
                std::max(kShardsPerNode * node_count, layout.row_count / kSortedRowCount);
  }
  fraction = std::min(1.0, fraction + kRowsPerSkip * run_count / std::max(layout.row_count, 1.0));
  for (const ColumnNumber column : layout.correlated_columns) {
    fraction = std::min(fraction, restrictions[column].read_fraction);
  }
  return std::max(fraction, kMinReadFraction);
}

class PlanCost {
 public:
  PlanCost(const QueryPlan& plan, const OptimizerInput& input, ScanCostFunction get_scan_cost)
      : plan_(plan), input_(input), get_scan_cost_(get_scan_cost) {}

  // Returns the rows that `node` emits under the `filters` of the joins above it.
  double add_subtree(const PlanNode& node, std::vector<JoinFilterEstimate> filters) {
    std::erase_if(filters, [&](const JoinFilterEstimate& filter) {
      return !contains(node.output_columns, filter.column_id);
    });
    double row_count = node.estimated_row_count;
    for (const JoinFilterEstimate& filter : filters) row_count *= filter.selectivity;
    if (std::holds_alternative<ScanOperator>(node.operation)) {
      cost_ += get_scan_cost_(node, filters);
    } else if (std::holds_alternative<JoinOperator>(node.operation)) {
      add_join(node, std::move(filters), row_count);
    } else if (std::holds_alternative<ExchangeOperator>(node.operation)) {
      add_exchange(node, std::move(filters));
    } else {
      double input_count = 0;
      for (const PlanNode& child : node.children) input_count += add_subtree(child, filters);
      if (std::holds_alternative<AggregateOperator>(node.operation)) {
        cost_ += kAggregatedRowCost * input_count + kGroupCost * row_count;
      } else if (std::holds_alternative<WindowOperator>(node.operation)) {
        cost_ += kSortedRowCost * input_count;
      }
    }
    return row_count;
  }

  [[nodiscard]] double get_cost() const { return cost_; }

 private:
  void add_exchange(const PlanNode& node, std::vector<JoinFilterEstimate> filters) {
    constexpr double kMaxRemoteSelectivity = 0.5;
    const auto& exchange = std::get<ExchangeOperator>(node.operation);
    const double sender_count = count_processes(plan_, exchange.senders);
    const double receiver_count = count_processes(plan_, exchange.receivers);
    if (exchange.caching != BroadcastCaching::kNone) {
      cost_ += 2 * sender_count * CostModel::kStreamCost;
      return;
    }
    std::erase_if(filters, [](const JoinFilterEstimate& filter) {
      return filter.selectivity > kMaxRemoteSelectivity;
    });
    const RowVolume rows{add_subtree(node.children[0], std::move(filters)),
                         kSentColumnBytes * static_cast<double>(node.output_columns.size())};
    cost_ += sender_count * receiver_count * CostModel::kStreamCost +
             CostModel::get_transfer_cost(rows) *
                 (exchange.kind == ExchangeKind::kBroadcast ? receiver_count : 1);
  }

  // Returns how often each row of the join's build side is added to a hash table.
  [[nodiscard]] double count_builds(const JoinOperator& join, const PlanNode& build) const {
    if (find_cached_broadcast(build) != nullptr) return 0;
    if (const auto* exchange = std::get_if<ExchangeOperator>(&build.operation)) {
      return exchange->kind == ExchangeKind::kBroadcast
                 ? count_processes(plan_, exchange->receivers)
                 : 1;
    }
    const auto* scan = std::get_if<ScanOperator>(&build.operation);
    if (scan == nullptr || scan->difference) return 1;
    const TableInfo& table = input_.tables.at(scan->table_index);
    const auto is_join_key = [&](const std::vector<ColumnNumber>& key) {
      const std::vector<ColumnId> columns = find_scan_columns(*scan, key);
      return !columns.empty() && contains_all(join.right_keys, columns);
    };
    return table.row_count <= kMaxCachedRowCount &&
                   std::ranges::any_of(table.unique_keys, is_join_key)
               ? 0
               : 1;
  }

  void add_join(const PlanNode& node, std::vector<JoinFilterEstimate> filters, double row_count) {
    const auto& join = std::get<JoinOperator>(node.operation);
    const PlanNode& build = node.children[1];
    const double build_count = add_subtree(build, filters);
    const double selectivity = node.estimated_row_count / node.children[0].estimated_row_count;
    const bool has_keys = !join.left_keys.empty();
    if (has_keys && selectivity < 1 && !needs_unmatched_probe_rows(join.kind) &&
        find_cached_broadcast(build) == nullptr) {
      filters.push_back({join.left_keys.front(), selectivity, build_count});
    }
    const double probe_count = add_subtree(node.children[0], std::move(filters));
    const RowVolume build_rows{build_count,
                               kSentColumnBytes * static_cast<double>(build.output_columns.size())};
    cost_ += CostModel::get_join_cost(probe_count, build_rows, row_count, has_keys) +
             (count_builds(join, build) - 1) * CostModel::get_join_cost(0, build_rows, 0, has_keys);
  }

  const QueryPlan& plan_;
  const OptimizerInput& input_;
  const ScanCostFunction get_scan_cost_;
  double cost_ = 0;
};

}  // namespace

ScanLayout describe_table_layout(const ScanOperator& scan, const TableInfo& table) {
  const auto& keys = table.unique_keys.empty() ? table.past_keys : table.unique_keys;
  ScanLayout layout{table.row_count, table.distribution_columns, table.sort_columns, {}, keys};
  for (const auto& [column_id, schema] : scan.columns) {
    if (is_time(schema.type.id) ||
        (is_integer(schema.type.id) && contains(keys, std::vector{schema.column_number}))) {
      layout.correlated_columns.push_back(schema.column_number);
    }
  }
  return layout;
}

ScanEstimate estimate_scan(const ScanOperator& scan, const ScanLayout& layout,
                           std::span<const JoinFilterEstimate> join_filters, const QueryPlan& plan,
                           const OptimizerInput& input) {
  CardinalityEstimator estimator(plan, input);
  ScanEstimate estimate{.row_count = estimator.describe_scan(scan)};
  for (const JoinFilterEstimate& filter : join_filters) estimate.row_count *= filter.selectivity;
  Restrictions restrictions;
  std::vector<std::pair<double, double>> costs_and_selectivities;
  for (const ScanColumn& column : scan.columns) {
    const ColumnRestriction& restriction = restrictions[column.schema.column_number] =
        describe_restriction(scan, column, join_filters, input.tables.at(scan.table_index),
                             estimator);
    costs_and_selectivities.emplace_back(restriction.filter_cost, restriction.selectivity);
  }
  double read_count =
      layout.row_count * estimate_read_fraction(layout, restrictions, input.node_count);
  if (find_key_hash(scan, layout.distribution_columns)) read_count /= input.node_count;
  std::ranges::sort(costs_and_selectivities);
  double passed_count = layout.row_count;
  for (const auto& [filter_cost, selectivity] : costs_and_selectivities) {
    estimate.cost += filter_cost * std::min(read_count, passed_count);
    passed_count *= selectivity;
  }
  for (const std::vector<ColumnNumber>& key : layout.indexed_keys) {
    double key_count = layout.row_count;
    for (const ColumnNumber column : key) {
      if (restrictions[column].is_enumerated) key_count *= restrictions[column].selectivity;
    }
    estimate.cost = std::min(estimate.cost, kKeyLookupCost * key_count);
  }
  const double group_count = std::min(estimate.row_count, read_count / kRowGroupRowCount);
  estimate.cost += (kDecodedColumnCost * estimate.row_count + kSparseValueCost * group_count) *
                   static_cast<double>(scan.columns.size());
  return estimate;
}

double estimate_plan_cost(const QueryPlan& plan, const OptimizerInput& input,
                          ScanCostFunction get_scan_cost) {
  PlanCost cost(plan, input, get_scan_cost);
  visit_roots(plan, [&](const PlanNode& root) { cost.add_subtree(root, {}); });
  return cost.get_cost();
}

}  // namespace mpp

#include "planner/scan_distribution.h"

#include <set>

#include "common/hash.h"
#include "planner/node_placeholders.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

// Returns the hashes of all rows that pass the filters, if those leave at most `max_count` values
// of the whole key. Otherwise returns none.
std::vector<uint64_t> list_key_hashes(const ScanOperator& scan, std::span<const ColumnId> key,
                                      size_t max_count) {
  if (key.empty()) return {};
  std::vector<std::span<const Expression>> constant_lists;
  size_t key_count = 1;
  for (const ColumnId column_id : key) {
    const auto filter = std::ranges::find_if(scan.filters, [&](const Expression& filter) {
      return (is_equality(filter) || filter.kind == ExpressionKind::kInList) &&
             is_constant_comparison(filter) && filter.arguments[0].column_id == column_id &&
             key_count * (filter.arguments.size() - 1) <= max_count;
    });
    if (filter == scan.filters.end()) return {};
    key_count *= constant_lists.emplace_back(std::span(filter->arguments).subspan(1)).size();
  }
  std::vector<uint64_t> hashes(key_count);
  for (size_t index = 0; index < key_count; ++index) {
    std::vector<Vector> key_values;
    size_t remainder = index;
    for (const std::span<const Expression> constants : constant_lists) {
      const Expression& constant = constants[remainder % constants.size()];
      remainder /= constants.size();
      key_values.push_back(make_constant_vector(constant.type.id, constant.value, 1));
    }
    hash_keys(key_values, {&hashes[index], 1});
  }
  return hashes;
}

// Adds the key hashes of the scans that run on kShardNodes. Returns false if the subtree, which
// `processes` run, may need other shards.
bool collect_key_hashes(const PlanNode& node, std::span<const NodeIndex> processes,
                        const OptimizerInput& input, std::set<uint64_t>& hashes) {
  if (const auto* exchange = std::get_if<ExchangeOperator>(&node.operation)) {
    if ((exchange->kind != ExchangeKind::kGather && exchange->kind != ExchangeKind::kBroadcast) ||
        exchange->caching != BroadcastCaching::kNone)
      return false;
    processes = exchange->senders;
  }
  if (node.children.empty() && std::ranges::count(processes, kShardNodes) > 0) {
    const auto* scan = std::get_if<ScanOperator>(&node.operation);
    if (scan == nullptr) return false;
    if (scan->is_replicated) return true;
    const TableInfo& table = input.tables.at(scan->table_index);
    if (table.placement != Placement::kHash) return false;
    const std::vector<uint64_t> scan_hashes = list_key_hashes(
        *scan, find_scan_columns(*scan, table.distribution_columns), input.node_count - 1);
    hashes.insert(scan_hashes.begin(), scan_hashes.end());
    return !scan_hashes.empty();
  }
  return std::ranges::all_of(node.children, [&](const PlanNode& child) {
    return collect_key_hashes(child, processes, input, hashes);
  });
}

}  // namespace

std::vector<ColumnId> find_scan_columns(const ScanOperator& scan,
                                        std::span<const ColumnNumber> column_numbers) {
  std::vector<ColumnId> column_ids;
  for (const ColumnNumber number : column_numbers) {
    const auto column = std::ranges::find(
        scan.columns, number, [](const ScanColumn& column) { return column.schema.column_number; });
    if (column == scan.columns.end()) return {};
    column_ids.push_back(column->column_id);
  }
  return column_ids;
}

std::optional<uint64_t> find_key_hash(const ScanOperator& scan, std::span<const ColumnNumber> key) {
  const std::vector<uint64_t> hashes = list_key_hashes(scan, find_scan_columns(scan, key), 1);
  return hashes.empty() ? std::nullopt : std::optional(hashes.front());
}

Subplan distribute_scan(QueryPlan& plan, ScanOperator scan, const OptimizerInput& input,
                        CardinalityEstimator& estimator) {
  const TableInfo& table = input.tables.at(scan.table_index);
  Subplan subplan{.domain_row_count = std::max(table.row_count, 1.0)};
  subplan.node.estimated_row_count = estimator.describe_scan(scan);
  Placement placement = table.placement;
  std::span<const ColumnNumber> key = table.distribution_columns;
  if (scan.difference && !input.copy_keys.at(scan.difference->plan_index).empty()) {
    placement = Placement::kHash;
    key = input.copy_keys[scan.difference->plan_index];
  }
  scan.is_replicated = placement == Placement::kReplicated;
  if (input.node_count == 1) {
    subplan.distribution = make_single_distribution(kShardNodes);
  } else if (scan.versions.log_selection) {
    // The entries are delivered to each node that scans them.
    subplan.distribution = make_single_distribution(kAnyNode);
  } else if (scan.is_replicated) {
    subplan.distribution = input.can_all_nodes_read_replicated_tables
                               ? Distribution{Locus::kReplicated}
                               : make_single_distribution(kAnyNode);
  } else if (placement == Placement::kHash) {
    const std::optional<uint64_t> key_hash = find_key_hash(scan, key);
    subplan.distribution = key_hash ? make_single_distribution(add_node_group(plan, {key_hash}))
                                    : make_hash_distribution(find_scan_columns(scan, key));
  }
  for (const std::vector<ColumnNumber>& column_numbers : table.unique_keys) {
    std::vector<ColumnId> unique_key = find_scan_columns(scan, column_numbers);
    if (!unique_key.empty()) subplan.unique_keys.push_back(std::move(unique_key));
  }
  subplan.node.operation = std::move(scan);
  return subplan;
}

void restrict_plan_to_key_shards(QueryPlan& plan, const OptimizerInput& input) {
  std::set<uint64_t> hashes;
  if (input.options.is_result_stored || !plan.shared_plans.empty() ||
      !collect_key_hashes(plan.root, {}, input, hashes) || hashes.empty() ||
      hashes.size() >= input.node_count)
    return;
  std::vector<NodeIndex> key_nodes;
  for (const uint64_t hash : hashes) key_nodes.push_back(add_node_group(plan, {hash}));
  replace_placeholders(plan, [&](NodeIndex placeholder) {
    return placeholder == kShardNodes ? key_nodes : std::vector{placeholder};
  });
}

}  // namespace mpp

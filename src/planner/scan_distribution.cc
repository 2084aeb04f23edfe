#include "planner/scan_distribution.h"

#include "common/hash.h"
#include "planner/node_placeholders.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

// Returns nothing if the scan does not read all of the columns.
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

// Returns the hash of all rows that pass the filters, if those fix the whole key.
std::optional<uint64_t> find_key_hash(const ScanOperator& scan, std::span<const ColumnId> key) {
  std::vector<Vector> key_values;
  for (const ColumnId column_id : key) {
    const auto filter = std::ranges::find_if(scan.filters, [&](const Expression& filter) {
      return is_equality(filter) && is_constant_comparison(filter) &&
             filter.arguments[0].column_id == column_id;
    });
    if (filter == scan.filters.end()) return std::nullopt;
    const Expression& constant = filter->arguments[1];
    key_values.push_back(make_constant_vector(constant.type.id, constant.value, 1));
  }
  if (key_values.empty()) return std::nullopt;
  uint64_t hash = 0;
  hash_keys(key_values, {&hash, 1});
  return hash;
}

}  // namespace

Subplan distribute_scan(QueryPlan& plan, ScanOperator scan, const OptimizerInput& input,
                        CardinalityEstimator& estimator) {
  const TableInfo& table = input.tables.at(scan.table_index);
  Subplan subplan{.domain_row_count = std::max(table.row_count, 1.0)};
  subplan.node.estimated_row_count = estimator.describe_scan(scan);
  const std::vector<ColumnId> key = find_scan_columns(scan, table.distribution_columns);
  scan.is_replicated = table.placement == Placement::kReplicated;
  if (input.node_count == 1) {
    subplan.distribution = make_single_distribution(kShardNodes);
  } else if (scan.is_replicated) {
    subplan.distribution = input.can_all_nodes_read_replicated_tables
                               ? Distribution{Locus::kReplicated}
                               : make_single_distribution(kAnyNode);
  } else if (table.placement == Placement::kHash) {
    const std::optional<uint64_t> key_hash = find_key_hash(scan, key);
    subplan.distribution = key_hash ? make_single_distribution(add_node_group(plan, {key_hash}))
                                    : make_hash_distribution(key);
  }
  for (const std::vector<ColumnNumber>& column_numbers : table.unique_keys) {
    std::vector<ColumnId> unique_key = find_scan_columns(scan, column_numbers);
    if (!unique_key.empty()) subplan.unique_keys.push_back(std::move(unique_key));
  }
  subplan.node.operation = std::move(scan);
  return subplan;
}

}  // namespace mpp

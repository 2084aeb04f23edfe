#include "planner/derived/copies/copy_read.h"

#include "planner/cardinality.h"
#include "planner/distribution.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

// Removing the deleted rows of a difference, for each row that passes the filters.
constexpr double kDeletionTestCost = 1;
// Capturing and scanning the changes, on each node.
constexpr double kChangeScanCost = 100'000;
// Finding a changed row; sending and applying one that passes the filters.
constexpr double kChangedRowCost = 5;
constexpr double kDifferenceRowCost = 200;
// For each row of the source; see estimate_identity_lookup_cost().
constexpr double kUnindexedIdentityCost = 0.005;
// With more identities, a lookup tests the identity column of every row of the source.
constexpr double kMaxIndexedIdentityCount = 256;
constexpr double kIdentityTestCost = 2;

ScanLayout describe_copy_layout(const CopyCandidate& copy, const ScanOperator& scan,
                                const TableInfo& table) {
  const std::vector<ColumnSchema>& columns = copy.sources.at(scan.table_index).columns;
  ScanLayout layout{.row_count = table.row_count,
                    .distribution_columns = list_key_columns(copy, scan)};
  for (const size_t index : copy.sort_indexes)
    layout.sort_columns.push_back(columns[index].column_number);
  // The identity contains the partition columns. In another order, the copy cannot skip the rows of
  // the partitions that the scan omits.
  if (copy.sort_indexes.empty() || !contains(copy.identity_indexes, copy.sort_indexes.front())) {
    layout.row_count = std::max(layout.row_count, copy.source_row_count);
  }
  if (!layout.sort_columns.empty() && !table.sort_columns.empty() &&
      layout.sort_columns.front() == table.sort_columns.front()) {
    layout.correlated_columns = describe_table_layout(scan, table).correlated_columns;
  }
  return layout;
}

// A serial key that roughly follows the table's sort order has no index. Late rows put each of its
// values within the bounds of about 1% of the row groups.
double estimate_identity_lookup_cost(const CopyCandidate& copy, const ScanOperator& scan,
                                     const TableInfo& table) {
  const ColumnSchema& identity =
      copy.sources.at(scan.table_index).columns[copy.identity_indexes.front()];
  const bool may_lack_index = copy.identity_indexes.size() == 1 && identity.column_number > 0 &&
                              is_integer(identity.type.id) && !table.sort_columns.empty() &&
                              table.sort_columns.front() != identity.column_number;
  return kKeyLookupCost + (may_lack_index ? kUnindexedIdentityCost * table.row_count : 0);
}

}  // namespace

std::optional<size_t> find_copy_column(const CopyCandidate& copy, const ScanOperator& scan,
                                       const ScanColumn& column) {
  const std::vector<ColumnSchema>& columns = copy.sources.at(scan.table_index).columns;
  const auto position =
      std::ranges::find(columns, column.schema.column_number, &ColumnSchema::column_number);
  if (position == columns.end()) return std::nullopt;
  return position - columns.begin();
}

ScanOperator make_lookup_scan(const CopyCandidate& copy, const ScanOperator& scan) {
  ColumnSet copied_columns;
  for (const ScanColumn& column : scan.columns) {
    if (find_copy_column(copy, scan, column)) copied_columns.insert(column.column_id);
  }
  ScanOperator lookup{.table_index = scan.table_index, .columns = scan.columns};
  ColumnSet read_columns;
  for (const Expression& filter : scan.filters) {
    if (!reads_only(filter, copied_columns) || !is_movable_filter(filter)) continue;
    lookup.filters.push_back(filter);
    visit_column_references(filter, [&](ColumnId column_id) { read_columns.insert(column_id); });
  }
  std::erase_if(lookup.columns,
                [&](const ScanColumn& column) { return !read_columns.contains(column.column_id); });
  return lookup;
}

std::vector<ColumnNumber> list_key_columns(const CopyCandidate& copy, const ScanOperator& scan) {
  std::vector<ColumnNumber> numbers;
  for (const ColumnSchema& column :
       std::span(copy.sources.at(scan.table_index).columns).first(copy.key_column_count)) {
    numbers.push_back(column.column_number);
  }
  return numbers;
}

double estimate_difference_cost(const OptimizerInput& input) {
  return kChangeScanCost * input.node_count + 2 * CostModel::kStreamCost * (input.node_count - 1);
}

double estimate_copy_read_cost(const CopyRead& read, const ScanOperator& scan,
                               std::span<const JoinFilterEstimate> join_filters,
                               const QueryPlan& plan, const OptimizerInput& input) {
  const TableInfo& table = input.tables.at(scan.table_index);
  const ScanLayout layout = describe_copy_layout(*read.copy, scan, table);
  const ScanEstimate stored =
      read.is_lookup ? estimate_scan(make_lookup_scan(*read.copy, scan), layout, {}, plan, input)
                     : estimate_scan(scan, layout, join_filters, plan, input);
  const double cost =
      stored.cost + kDeletionTestCost * stored.row_count + estimate_difference_cost(input) +
      read.copy->pending_row_count * (kChangedRowCost + kDifferenceRowCost * stored.row_count /
                                                            std::max(table.row_count, 1.0));
  if (!read.is_lookup) return cost;
  return cost + CostModel::kStreamCost * input.node_count +
         (stored.row_count <= kMaxIndexedIdentityCount
              ? estimate_identity_lookup_cost(*read.copy, scan, table) * stored.row_count
              : kIdentityTestCost * table.row_count +
                    input.node_count *
                        CostModel::get_transfer_cost({stored.row_count, sizeof(int64_t)}));
}

}  // namespace mpp

#pragma once

#include <map>
#include <vector>

#include "execution/plan.h"

namespace mpp {

enum class Placement : uint8_t { kHash, kRoundRobin, kReplicated };

// The host's pg_statistic entry of a column.
struct ColumnStatistics {
  double null_fraction = 0;
  // 0 if unknown.
  double distinct_count = 0;
  double average_byte_count = 8;
  // Of the most common value, or 0 if unknown.
  double max_frequency = 0;
};

// The input of one ScanOperator, indexed by its table_index. A table that a query reads twice has
// two entries.
struct TableInfo {
  Placement placement = Placement::kRoundRobin;
  // kHash: hash_keys() of these columns selects a row's shard.
  std::vector<ColumnNumber> distribution_columns;
  // Enforced keys whose columns are all NOT NULL.
  std::vector<std::vector<ColumnNumber>> unique_keys;
  double row_count = 0;
  std::map<ColumnNumber, ColumnStatistics> column_statistics;
};

// Estimates from the host's statistics.
class SelectivityEstimator {
 public:
  virtual ~SelectivityEstimator() = default;
  // Returns the fraction of the table's rows with `column` `comparison` `value`, or a negative
  // number if that is unknown. `value` is not NULL, and its type is comparable with the column's.
  virtual double estimate_comparison(uint32_t table_index, ColumnNumber column,
                                     Comparison comparison, const Expression& value) = 0;
};

struct OptimizerInput {
  std::vector<TableInfo> tables;
  uint32_t node_count = 1;
  // The transaction has written replicated tables, so only their leader can read them.
  bool is_replicated_shard_written = false;
  // Other queries that use the data nodes now.
  uint32_t running_query_count = 0;
  // Unless 0, replaces the cost-based number of nodes for each slice that need not run on all.
  uint32_t consolidated_node_count = 0;
  SelectivityEstimator* estimator = nullptr;
};

// Turns the binder's plan into an executable one with the same root output columns: pushes filters
// down, orders joins, prunes columns, splits aggregates, sorts and limits, and adds exchanges.
//
// The input has no exchanges and no correlated references. Scans list at least the columns that are
// used. External scans have their estimated_row_count set. An order is guaranteed only for a sort
// that has nothing but filters, projections and limits between it and the root or a limit.
QueryPlan optimize_plan(QueryPlan plan, const OptimizerInput& input);

}  // namespace mpp

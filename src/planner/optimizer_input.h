#pragma once

#include <map>
#include <vector>

#include "execution/plan.h"

namespace mpp {

enum class Placement : uint8_t { kHash, kRoundRobin, kReplicated };

// PostgreSQL's pg_statistic entry of a column.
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
  // The order of the rows in each shard.
  std::vector<ColumnNumber> sort_columns;
  // For a past snapshot: the table's unique keys, whose indexes still find rows. Only for costs.
  std::vector<std::vector<ColumnNumber>> past_keys;

  // Turns the description of the table's current rows into that of `versions`.
  void apply_version_range(const VersionRange& versions);
};

// Estimates from PostgreSQL's statistics.
class SelectivityEstimator {
 public:
  virtual ~SelectivityEstimator() = default;
  // Returns the fraction of the table's rows with `column` `comparison` `value`, or a negative
  // number if that is unknown. `value` is not NULL, and its type is comparable with the column's.
  virtual double estimate_comparison(uint32_t table_index, ColumnNumber column,
                                     Comparison comparison, const Expression& value) = 0;
  // Returns the values of `column`, including NULL, that at least `min_fraction` of the rows have.
  virtual std::vector<Value> list_frequent_values(uint32_t table_index, ColumnNumber column,
                                                  double min_fraction) = 0;
};

class BroadcastHistory;

struct OptimizerOptions {
  // The caller starts again if an exchange exceeds its row limit; see exchange_limits.h.
  bool can_restart = false;
  // These are set after such a restart. Estimates then no longer justify a gather or a
  // consolidation, or the broadcast of rows that the size of a table does not bound.
  bool avoids_gathers = false;
  bool avoids_broadcasts = false;
  // Set after kGroupPruningFailed; see group_pruning.h.
  bool avoids_group_pruning = false;
  // Set after kCopyLimitExceeded: the difference of a copy does not pass through a single node.
  bool avoids_relayed_differences = false;
  // Set after kLogEntriesMissing.
  bool avoids_change_log = false;
  // The result is written to a distributed table, which keeps no order.
  bool is_result_stored = false;
  // Null rules out cached broadcasts. With them, the caller must also start again after
  // kCachedBroadcastMissing, and report the outcome to the history.
  BroadcastHistory* broadcast_history = nullptr;
  // The plan will not run, so the history is only read.
  bool is_only_explained = false;
  // The caller starts again without copies and views after kSnapshotTooOld or an evaluation error.
  bool may_read_derived_tables = false;
  // Set after kViewSourceChanged, and after kStoredExtremeDeleted; see change_terms.h.
  bool joins_dimension_changes = false;
  bool avoids_views = false;
};

// See group_joins.h.
struct GroupJoinOptions {
  bool is_enabled = false;
  bool is_forced = false;
  bool caches_blocks = false;
};

struct OptimizerInput {
  OptimizerOptions options;
  std::vector<TableInfo> tables;
  // The distribution columns of each scan that reads a copy, or none for a lookup, which still
  // reads the table; see derived/copies/copy_choice.h.
  std::vector<std::vector<ColumnNumber>> copy_keys;
  uint32_t node_count = 1;
  // If false, one node reads the replicated tables and sends their rows to the others.
  bool can_all_nodes_read_replicated_tables = true;
  // The number of other queries that are using the data nodes.
  uint32_t running_query_count = 0;
  // Unless 0, replaces the cost-based number of nodes for each slice that need not run on all.
  uint32_t consolidated_node_count = 0;
  // Sending a byte between data nodes costs far more than copying it.
  bool are_sent_bytes_costly = false;
  // The lowest mpp.memory_limit of the data nodes.
  uint64_t node_memory_bytes = UINT64_MAX;
  SelectivityEstimator* estimator = nullptr;
  // The data nodes know kTaskRowNumberFunction.
  bool has_task_row_numbers = false;
  GroupJoinOptions group_joins;
  // See distinct_branches.h.
  bool allows_distinct_branches = false;
};

}  // namespace mpp

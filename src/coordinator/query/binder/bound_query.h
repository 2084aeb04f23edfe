#pragma once

// The binder turns an analyzed SELECT into the optimizer's input. It runs once at planning time, to
// find out whether the engine can run the query, and again for every execution, when parameters and
// stable functions have values. It never changes the Query. Functions throw Error or PostgresError.

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/analysis/postgres_tree.h"
#include "execution/plan.h"
#include "planner/derived/derived_table_report.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// The query needs something that only the PostgreSQL executor has; the message names it.
class UnsupportedQuery : public Error {
 public:
  explicit UnsupportedQuery(std::string feature)
      : Error(sqlstate::kFeatureNotSupported, std::move(feature)) {}
};

// A part of the query that the PostgreSQL executor runs, and the engine reads as an external scan.
struct PostgresSource {
  // Position of the range table entry or CTE in a traversal of the Query, or get_subquery_number().
  int node_number = 0;
  // Attribute numbers of the entry that `query` emits, in order.
  List* attribute_numbers = NIL;
  Query* query = nullptr;
};

// Identifies a scalar subquery that runs before the query is bound, by its first range table entry.
constexpr int get_subquery_number(int entry_number) { return -2 - entry_number; }
constexpr bool is_subquery_number(int node_number) { return node_number <= -2; }

// PostgreSQL's executor joins a foreign table with more rows, since it may need only a few of them.
inline constexpr size_t kMaxForeignRowCount = 100'000;
bool reads_foreign_table(const PlannedStmt& statement);

struct QueryAnalysis {
  std::vector<PostgresSource> postgres_sources;
  // The distributed tables that are scanned, and the parents of those that are partitions; sorted.
  List* relation_oids = NIL;
  // One list of OIDs for each named table with members: that table, then its planned descendants.
  List* partition_lists = NIL;
  // PlanInvalItems of the functions and domains that were inlined.
  List* invalidation_items = NIL;
};

// Lets the engine drop any row of the SELECT `query` that is identical to another. The flag is
// stored in Query::override, which PostgreSQL uses only for INSERT.
inline void allow_deduplication(Query& query) { query.override = OVERRIDING_USER_VALUE; }
inline bool allows_deduplication(const Query& query) {
  return query.override == OVERRIDING_USER_VALUE;
}

// Throws UnsupportedQuery if the engine cannot run `query`, or if it would scan no table.
QueryAnalysis analyze_query(Query* query);

// Returns whether the data nodes can evaluate `filter`, whose Vars belong to one table. Unless
// `is_error_allowed`, it must also be unable to raise an error.
bool can_filter_on_nodes(Oid relation_oid, Node* filter, bool is_error_allowed = true);

// The partitions of one reference to a partitioned table.
struct PartitionChoice {
  // The leaf partitions that the reference reads.
  std::vector<Oid> scanned_oids;
  // Those that its filters exclude. The descendants of a partitioned one are not listed.
  std::vector<Oid> pruned_oids;
};

struct BoundTable {
  Oid relation_oid = InvalidOid;
  // The table that the query names, whose privileges and policies apply. It is `relation_oid` or
  // one of its ancestors.
  Oid named_oid = InvalidOid;
  std::string alias;
  std::vector<ColumnNumber> columns;
  // If the scan reads several partitions: all of them, including `relation_oid`.
  std::vector<Oid> partition_oids;
  // Those of the ScanOperator.
  VersionRange versions;
  // Whether the scan may read rows or values that row security, a security barrier or a privilege
  // hides from the current user. Set by optimize_bound_query().
  bool has_hidden_rows = false;
  // Set by bind_query() for each scan of a partitioned table.
  std::shared_ptr<const PartitionChoice> partition_choice;
  // The innermost view around the scan that is a security barrier, if any.
  std::optional<Oid> barrier_view_oid;
  // The scans of the partitions of one table reference have the same id, and this is their number.
  uint32_t reference_id = 0;
  uint32_t reference_scan_count = 1;
  // Replaces the estimate for a change scan whose rows have been counted.
  std::optional<uint64_t> counted_row_count;
};

struct BoundQuery {
  // The root emits the target entries that are not junk.
  QueryPlan plan;
  // Indexed by ScanOperator::table_index.
  std::vector<BoundTable> tables;
  // Indexed by PostgresScanOperator::source_index: the index of the PostgresSource.
  std::vector<size_t> postgres_source_indexes;
  // Indexed by ColumnId; empty for a computed column. Set only if names were requested.
  std::vector<std::string> column_names;
  // An exchange of an earlier plan has exceeded its row limit.
  bool is_replanned = false;
  // The plan may sort by values that PostgreSQL would not compute, to make its rows repeatable.
  bool has_value_order = false;
  bool has_security_barrier_view = false;
  // multiplies_rows() holds for the root. Set only if the reader may stop early.
  bool has_multiplied_rows = false;
  // A copy may replace the scans of these versions, which must not be a change scan's. A
  // to_snapshot must have the same commits as the snapshot of optimize_bound_query().
  VersionRange copied_versions;
  // Set by optimize_bound_query().
  DerivedTableReport derived_tables;
};

struct ExecutionBinding {
  // Supplies the values of parameters.
  PlanState* plan_state = nullptr;
  bool are_names_requested = false;
  // Every execution with one snapshot has the same rows in the same order; see repeatable_order.h.
  bool is_order_repeatable = false;
  // The reader may need only the first rows.
  bool may_stop_early = false;
  // Those of analyze_query(). The execution reads no other partitions or children.
  List* partition_lists = NIL;
  // False if the transaction may have attached or detached partitions since the statement started.
  bool can_prune_partitions = true;
  // By get_subquery_number().
  std::map<int, Const*> subquery_values;
};

// A Var of ctid with type bigint stands for the row locator. tableoid may have that type too.
// `postgres_sources` are those of analyze_query().
BoundQuery bind_query(Query* query, const std::vector<PostgresSource>& postgres_sources,
                      const std::vector<double>& source_row_counts, ExecutionBinding execution);

// Binds a scan of one table that emits `attribute_numbers`; SelfItemPointerAttributeNumber stands
// for the row locator. can_filter_on_nodes() holds for all `filters`.
BoundQuery bind_table_scan(Oid relation_oid, List* attribute_numbers, List* filters,
                           ExecutionBinding execution);

}  // namespace mpp

#pragma once

// The operator tree. The binder produces it without exchanges; the optimizer reorders it and adds
// them; every participant receives the whole tree and runs the slices that it is a sender of.

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/shard_map.h"
#include "execution/collator.h"
#include "execution/copy_format.h"
#include "execution/expression.h"
#include "execution/row_claim.h"
#include "storage/schema.h"
#include "storage/version_range.h"
#include "transaction/snapshot.h"

namespace mpp {

struct NamedExpression {
  ColumnId column_id = 0;
  Expression expression;
};

struct ScanColumn {
  ColumnId column_id = 0;
  ColumnSchema schema;
};

// Makes the scan of a copy current. The shared plan emits the changes of the copy's source since
// the copy's base that belong to this process's shards: the scan's columns, then kChangeSignColumn.
// The scan waits for them, adds the inserted rows, and omits the stored rows that were deleted.
struct ScanDifference {
  uint32_t plan_index = 0;
  // Columns of the scan that identify a stored row. At least one of them is never NULL.
  std::vector<ColumnId> identity_columns;
};

// No children. Reads the shards of a table that QueryPlan::shards assigns to this node.
struct ScanOperator {
  StorageId storage_id = 0;
  // Index of the table in the optimizer's input and in EXPLAIN.
  uint32_t table_index = 0;
  // Includes the columns that only the filters read.
  std::vector<ScanColumn> columns;
  // Conjuncts. Those that can raise an error run last, in the given order.
  std::vector<Expression> filters;
  // Each row is read with this probability (for ANALYZE).
  double sample_fraction = 1;
  // If there are any, the scan reads these partitions, and `storage_id` only identifies their
  // union.
  std::vector<StorageId> partition_storage_ids;
  // Reads the replicated shard instead.
  bool is_replicated = false;
  // Emits the DistinctSample of each column, possibly several times, instead of rows (for ANALYZE).
  bool emits_distinct_samples = false;
  // Empty, or the value of kPartitionOidColumn for each of `partition_storage_ids`.
  std::vector<uint32_t> partition_oids;
  VersionRange versions;
  std::optional<ScanDifference> difference;

  [[nodiscard]] CaptureKey get_capture_key() const { return {storage_id, versions}; }
};

// No children. Constant rows.
struct ValuesOperator {
  std::vector<ColumnId> columns;
  std::vector<std::vector<Value>> rows;
};

// No children. Coordinator only: rows of a PostgreSQL plan, from
// QueryEnvironment::external_sources.
struct PostgresScanOperator {
  uint32_t source_index = 0;
  std::vector<ColumnId> columns;
};

// No children. Emits this process's rows of QueryPlan::shared_plans[plan_index], once they are
// complete, in any order. columns[i] is that plan's output column source_columns[i].
struct SharedScanOperator {
  uint32_t plan_index = 0;
  std::vector<ColumnId> columns;
  std::vector<ColumnId> source_columns;
};

struct FilterOperator {
  // Conjuncts, evaluated in order.
  std::vector<Expression> filters;
  // Only in the optimizer's input: no expression from above that could reveal its arguments, by an
  // error or a PostgreSQL call, runs on the rows that this operator or its child removes.
  bool is_barrier = false;
};

// Adds columns to those of its child. The expressions read only the child's columns.
struct ProjectOperator {
  std::vector<NamedExpression> expressions;
};

// Emits each input row once for every row that a set-returning function returns for it, in order.
struct UnnestOperator {
  // A kPostgresCall whose arguments read the child's columns; see set_function.h.
  Expression call;
  // The function's columns, followed by the row's kInt64 number in the function's result.
  std::vector<ColumnId> columns;
  // An input row without results is emitted once, with NULL in `columns`.
  bool is_outer = false;
};

// children[0] is the left and probe side; children[1] is the right and build side.
enum class JoinKind : uint8_t {
  kInner,
  kLeft,
  kRight,
  kFull,
  kSemi,       // Left rows with a match.
  kAnti,       // Left rows without a match.
  kRightSemi,  // Right rows with a match.
  kRightAnti,  // Right rows without a match.
  kSingle,     // kLeft, but a second match raises kCardinalityViolation.
  kMark,       // Every left row, with `mark_column`.
};

// Two rows match if their keys are equal and all conditions are true. Without keys it is a nested
// loop. The binder sets only `conditions`; the optimizer extracts the keys.
struct JoinOperator {
  JoinKind kind = JoinKind::kInner;
  std::vector<ColumnId> left_keys;
  std::vector<ColumnId> right_keys;
  std::vector<Expression> conditions;
  // kMark: true if a right row matches, else false (EXISTS).
  ColumnId mark_column = 0;
  // kMark, optional: a (left, right) pair of comparable columns. The mark is then the three-valued
  // result of `left IN (right values of the matching rows)`.
  std::optional<std::pair<ColumnId, ColumnId>> in_columns;
};

inline constexpr int kMaxSampledKeyCount = 1023;

enum class AggregateFunction : uint8_t {
  kCountRows,  // No argument.
  kCount,
  kSum,  // Integers, numeric, floats and intervals; the result has the type of `column_id`.
  kMin,  // Any comparable type.
  kMax,
  kAnyValue,  // Any type.
  // Floats, or pairs of them; see expression/moments.h. The result is an encoded state.
  kMoments,
  // Up to kMaxSampledKeyCount distinct kInt64 values, as the bytes of a sorted array. Only in an
  // aggregation without keys.
  kKeySample,
  // Non-empty strings, in an order that is arbitrary but the same for all aggregates of a group.
  // Not a window function.
  kConcatenate,
  // Of kInt64 hashes, and of kFloat64 values; see common/*_sketch.h. The result is an encoded
  // state. Not window functions.
  kDistinctSketch,
  kPercentileSketch,
  // The value at the position that Aggregate::percentile selects. It is holistic: results cannot be
  // combined, so the aggregation is never split. Only with keys, without a collation, and from
  // kPercentileVersion on. Not a window function.
  kPercentile,
};

inline constexpr uint32_t kPercentileVersion = 8;

// The position of a fraction f among n values, from 0.
enum class PercentileRounding : uint8_t {
  kDiscrete,  // ceil(f * n) - 1, and at least 0.
  kDown,      // floor(f * (n - 1)).
  kUp,        // ceil(f * (n - 1)).
};

struct Percentile {
  // From 0 to 1.
  double fraction = 0;
  PercentileRounding rounding = PercentileRounding::kDiscrete;
  bool is_descending = false;

  bool operator==(const Percentile&) const = default;
};

constexpr bool is_sketch(AggregateFunction function) {
  return function == AggregateFunction::kDistinctSketch ||
         function == AggregateFunction::kPercentileSketch;
}

// Every function but kPercentile can be combined across nodes by another of these functions. The
// binder expresses avg, bool_and, variance and the like with them and a projection.
struct Aggregate {
  ColumnId column_id = 0;
  AggregateFunction function = AggregateFunction::kCountRows;
  std::optional<ColumnId> argument;
  // A boolean column; rows for which it is not true are skipped.
  std::optional<ColumnId> filter;
  // Only in the optimizer's input, which rewrites it as nested aggregation.
  bool is_distinct = false;
  // With is_distinct: rows are duplicates only if they are also equal in these columns.
  std::vector<ColumnId> distinct_fields;
  // kMin and kMax: without one, strings compare by their bytes.
  std::optional<Collation> collation;
  // These two are for kPercentile. The weight is the kInt64 number of values that a row stands for.
  Percentile percentile;
  std::optional<ColumnId> weight;

  [[nodiscard]] bool is_holistic() const { return function == AggregateFunction::kPercentile; }
  bool operator==(const Aggregate&) const = default;
};

// Lets an aggregation keep its groups in arrays that are indexed by `key`, and emit that key as
// codes; see group_join/README.md. From cluster version 8.
struct GroupJoin {
  // One of the aggregation's keys. If there are others, it has no aggregates.
  ColumnId key = 0;
  // Aggregations with the same id and key type number their keys alike.
  uint64_t key_space_id = 0;
  // If set, the operator emits this kInt64 column instead of `key`. It may merge rows that differ
  // only in `key`, and the column counts their keys that are not NULL.
  std::optional<ColumnId> key_count_column;
  // Whether it reads and stores the partial aggregates of blocks of rows in the segment cache.
  bool caches_blocks = false;
  // The arrays are used even where they save no time.
  bool is_forced = false;
};

// Emits the keys and the aggregates. Without keys it emits exactly one row.
struct AggregateOperator {
  std::vector<ColumnId> keys;
  std::vector<Aggregate> aggregates;
  // A later aggregation combines the output, so a group may be emitted more than once.
  bool is_partial = false;
  // With is_partial: the input rows of one node, or 0 if unknown.
  double estimated_rows_per_node = 0;
  // Only in the optimizer's input: subsets of `keys`, with ExpandOperator's meaning. The operator
  // then emits `set_keys` in place of `keys`, and `set_index_column`.
  std::vector<std::vector<ColumnId>> grouping_sets;
  std::vector<ColumnId> set_keys;
  ColumnId set_index_column = 0;
  // Never in the optimizer's input, and never with `is_partial`.
  std::optional<GroupJoin> group_join;
};

// Emits every input row once per set. set_keys[i] is keys[i] if the set contains it, else NULL;
// set_index_column is the kInt32 index of the set. The child's columns remain available.
struct ExpandOperator {
  std::vector<ColumnId> keys;
  std::vector<std::vector<ColumnId>> sets;
  std::vector<ColumnId> set_keys;
  ColumnId set_index_column = 0;
};

struct SortKey {
  ColumnId column_id = 0;
  bool is_descending = false;
  bool are_nulls_first = false;
  // Without one, strings sort by their bytes.
  std::optional<Collation> collation;

  bool operator==(const SortKey&) const = default;
};

// Filter, project, unnest and limit operators above it in the same slice preserve its order.
struct SortOperator {
  std::vector<SortKey> keys;
  // Emits only the first rows (top-N).
  std::optional<int64_t> row_limit;
};

struct LimitOperator {
  std::optional<int64_t> row_limit;
  int64_t offset = 0;
};

enum class FrameUnit : uint8_t { kRows, kRange, kGroups };
enum class FrameBoundKind : uint8_t { kUnbounded, kCurrentRow, kPreceding, kFollowing };

struct FrameBound {
  FrameBoundKind kind = FrameBoundKind::kUnbounded;
  // kPreceding and kFollowing: non-negative. With kRange the one order key is an integer, a date
  // or a timestamp, and the offset is in its unit.
  int64_t offset = 0;
};

enum class WindowFunctionKind : uint8_t {
  kAggregate,
  kRowNumber,
  kRank,
  kDenseRank,
  kPercentRank,
  kCumeDist,
  kNtile,
  kLag,
  kLead,
  kFirstValue,
  kLastValue,
  kNthValue,
};

// The rows of its frame that a function sees. A frame with EXCLUDE consists of up to three parts.
enum class FramePart : uint8_t { kAll, kBeforeRow, kAfterRow, kBeforePeers, kAfterPeers, kRow };

struct WindowFunction {
  ColumnId column_id = 0;
  WindowFunctionKind kind = WindowFunctionKind::kRowNumber;
  AggregateFunction aggregate_function = AggregateFunction::kCountRows;
  // The SQL function's arguments, in order.
  std::vector<ColumnId> arguments;
  std::optional<ColumnId> filter;
  FramePart frame_part = FramePart::kAll;
};

// Sorts its input and adds columns to it.
struct WindowOperator {
  std::vector<ColumnId> partition_keys;
  std::vector<SortKey> order_keys;
  FrameUnit frame_unit = FrameUnit::kRange;
  FrameBound frame_start;
  FrameBound frame_end{FrameBoundKind::kCurrentRow};
  std::vector<WindowFunction> functions;
  // The input arrives sorted by `order_keys`, and there are no partition keys.
  bool is_input_sorted = false;
  // Only for the optimizer: a filter above drops the rows whose rank is greater.
  std::optional<uint32_t> rank_limit;
};

inline constexpr uint32_t kMaxRankLimit = 1000;

// May drop any row that at least `rank_limit` rows of its partition precede by `order_key`.
struct RankFilterOperator {
  std::vector<ColumnId> partition_keys;
  SortKey order_key;
  // From 1 to kMaxRankLimit.
  size_t rank_limit = 1;
};

// UNION ALL: columns[i] is child_columns[child index][i], which has the same TypeId.
struct AppendOperator {
  std::vector<ColumnId> columns;
  std::vector<std::vector<ColumnId>> child_columns;
};

enum class ExchangeKind : uint8_t {
  kGather,
  kRepartition,
  kBroadcast,
  kConsolidate,  // Each sender's rows are one partition, whose number is the sender's position.
};

// How a broadcast uses the copy of its rows that each receiver may keep for later queries.
enum class BroadcastCaching : uint8_t {
  kNone,
  kFill,  // The rows are sent, and the join above caches its table.
  kRead,  // Nothing is sent. Raises kCachedBroadcastMissing unless all have the snapshot's version.
};

// The child is a slice that runs on `senders`. Preserves order only with `merge_keys`.
struct ExchangeOperator {
  ExchangeKind kind = ExchangeKind::kGather;
  // kRepartition: the hash of the keys selects a shard. There is one partition for each node of
  // QueryPlan::shards, in ascending order, which has the rows of that node's shards.
  std::vector<ColumnId> keys;
  // Data nodes, or only kCoordinatorIndex for the session. See also kShardNodes.
  std::vector<NodeIndex> senders;
  // The processes that run the enclosing slice. Each gets a contiguous range of the partitions.
  std::vector<NodeIndex> receivers;
  // kGather from data nodes to the session only: the child is a sort by these keys, which are among
  // the output columns, and the receiver merges the senders' rows.
  std::vector<SortKey> merge_keys;
  // kRepartition: the one key is a row locator, which names the shard. A row with a NULL goes to
  // any shard.
  bool is_keyed_by_locator = false;
  // For a kRepartition of a join's input: the hashes of the keys that have too many rows for one
  // receiver. On the skewed input, such rows stay on their sender's node. The other input sets
  // `are_frequent_rows_copied`, and sends its rows with those keys to every receiver.
  std::vector<uint64_t> frequent_key_hashes;
  bool are_frequent_rows_copied = false;
  // Unless this is 0, a sender with more rows raises kGatherLimitExceeded or
  // kBroadcastLimitExceeded; see planner/exchange_limits.h.
  uint64_t max_row_count = 0;
  // Only for a kBroadcast of an unfiltered scan, as a join's build side, from and to all nodes.
  BroadcastCaching caching = BroadcastCaching::kNone;
  // With `caching`: identifies the table and its columns in the session's BroadcastHistory.
  uint64_t cache_id = 0;
  // kRepartition: the senders spend time on ordering rows by key, which shortens their encoding.
  bool orders_sent_rows = false;
  // Unless 0, consecutive senders form this many groups, whose members relay each other's short
  // streams; see StreamManager::open_sender(). Only from and to data nodes.
  uint16_t relay_group_count = 0;
  // The rows are a copy's difference, or the identities that a lookup has found in a copy.
  // Exceeding `max_row_count` then raises kCopyLimitExceeded.
  bool is_for_copy = false;
  // With `is_for_copy`: the lowest mpp.memory_limit of the data nodes, which bounds the rows' size.
  uint64_t receiver_memory_bytes = UINT64_MAX;
};

namespace sqlstate {
inline constexpr std::string_view kGatherLimitExceeded = "54M01";
inline constexpr std::string_view kBroadcastLimitExceeded = "54M02";
inline constexpr std::string_view kCachedBroadcastMissing = "54M03";
inline constexpr std::string_view kCopyLimitExceeded = "54M05";
}  // namespace sqlstate

// No children. Data nodes only; never in the optimizer's input. Emits the rows of a COPY input that
// it can convert, and sends the session a ChunkReport for every chunk.
struct CopyScanOperator {
  CopyFormat format;
  // Empty if all lines are left to PostgreSQL.
  std::vector<CopyField> fields;
  std::vector<ColumnId> columns;
  // Predicates on `columns`. A row for which one is true or fails is left to PostgreSQL.
  std::vector<Expression> violations;
  // The WHERE clause, on `columns`.
  std::optional<Expression> filter;
  // Emitted too: omitted columns, whose values the session sends in ChunkDefaults.
  std::vector<ColumnId> default_columns;
  // By node index. Empty if the session sends the chunks.
  std::vector<CopySource> sources;
  uint32_t chunk_bytes = 0;
  // Instead of chunks, the session sends InputParts, which the node reads itself.
  bool reads_parts = false;
};

// Data nodes only; never in the optimizer's input. Locks and marks the row versions that its input
// names, which are on this node (see RowClaim). Emits every input row, with three more columns.
struct ClaimOperator {
  TransactionContext transaction;
  StorageId storage_id = 0;
  ColumnId locator_column = 0;
  // A RowAction.
  ColumnId action_column = 0;
  // The old and the new value of each assigned column of a unique key. An update that changes one
  // takes an exclusive lock; with `is_exclusive`, every claim does.
  std::vector<std::pair<ColumnId, ColumnId>> assigned_keys;
  bool is_exclusive = false;
  // The new version's distribution key; empty if updated rows stay in their shard.
  std::vector<ColumnId> distribution_key;
  // RowClaim::outcome, or the action if that needs no claim.
  ColumnId outcome_column = 0;
  // The row locator of the new version's origin; kInvalidRowId if the row is new in its shard.
  ColumnId origin_column = 0;
  // The old and the new value of each assigned column of a foreign key.
  std::vector<std::pair<ColumnId, ColumnId>> assigned_references;
  // A bigint with get_reference_bit() of each of those that the row changes. It is
  // kAllReferenceBits if PostgreSQL checks all foreign keys of the row: for one that is new in its
  // partition, and for a version that the transaction has written.
  ColumnId reference_mask_column = 0;
  // Only for a partitioned table: the storage of each partition, ascending by OID, and the columns
  // with the OIDs of the old and the new version's partitions.
  std::vector<std::pair<uint32_t, StorageId>> partition_storage_ids;
  ColumnId old_partition_column = 0;
  ColumnId new_partition_column = 0;
};

// How a WriteOperator treats the rows of a ClaimOperator. It writes those with a new version.
struct ClaimedInput {
  ColumnId outcome_column = 0;
  ColumnId origin_column = 0;
  // Set if the write has foreign keys; see ClaimOperator.
  std::optional<ColumnId> reference_mask_column;
  // The new values of ClaimOperator::assigned_references.
  std::vector<ColumnId> assigned_references;
  // See WriteRows.
  bool are_keys_unchanged = false;
  // Reported for the rows with outcome kDefer.
  std::vector<ColumnId> deferred_columns;
  // If there are any, reported for the inserted, updated and deleted rows.
  std::vector<ColumnId> changed_columns;
};

// Data nodes only; never in the optimizer's input. Adds its child's rows to the table's buffers in
// the shards that this node leads, which the session flushes afterwards. Emits no rows, and sends
// the session WriteReports.
struct WriteOperator {
  TransactionContext transaction;
  TableSchema schema;
  // Writes the replicated shard, of which this node is the leader.
  bool is_replicated = false;
  // One for each of schema.columns.
  std::vector<ColumnId> columns;
  // Predicates on `columns` that are true for a row that violates a constraint.
  std::vector<Expression> violations;
  // If set, `columns` may be empty, and then nothing is written.
  std::optional<ClaimedInput> claimed_input;
  // For a partitioned table: the OID of each row's partition, for which the session then supplies
  // another WriteOperator.
  std::optional<ColumnId> partition_column;
  // Lists of indexes in `columns`. For each list, the session is sent at least one written row
  // with each combination of values, so that it can check a foreign key.
  std::vector<std::vector<uint32_t>> foreign_keys;
  // Repeated in the reports.
  uint32_t relation_oid = 0;
};

// Data nodes only; never in the optimizer's input. Writes the strings of its child's first column
// to this node's target, and sends the session an ExportReport. It publishes the target when the
// session ends its commit stream. Emits no rows.
struct ExportOperator {
  // Precedes the rows.
  std::string header;
  // By node index.
  std::vector<CopySource> targets;
};

// Never in the optimizer's input. Turns its child's rows into the parts of a file; see
// load/file_encoder.h. Its two columns are a part's bytes and row count.
struct EncodeOperator {
  FileEncoding encoding;
};

using Operator =
    std::variant<ScanOperator, ValuesOperator, PostgresScanOperator, FilterOperator,
                 ProjectOperator, JoinOperator, AggregateOperator, ExpandOperator, SortOperator,
                 LimitOperator, WindowOperator, AppendOperator, ExchangeOperator,
                 SharedScanOperator, UnnestOperator, RankFilterOperator, CopyScanOperator,
                 ClaimOperator, WriteOperator, ExportOperator, EncodeOperator>;

struct PlanNode {
  Operator operation;
  std::vector<PlanNode> children;
  // The columns of the emitted batches, in order: any of those that the operator defines or passes
  // through. The optimizer sets it; in its input only the root's matters, and may have duplicates.
  std::vector<ColumnId> output_columns;
  // Unique within the plan.
  uint32_t id = 0;
  // The sum over all data nodes.
  double estimated_row_count = 0;
};

// Returns null unless `node` is an exchange with `caching`.
inline const ExchangeOperator* find_cached_broadcast(const PlanNode& node) {
  const auto* exchange = std::get_if<ExchangeOperator>(&node.operation);
  return exchange != nullptr && exchange->caching != BroadcastCaching::kNone ? exchange : nullptr;
}

// Returns the shared plan that `node` reads as a shared scan, or as the difference of a scan.
inline std::optional<uint32_t> find_scanned_plan_index(const PlanNode& node) {
  if (const auto* shared = std::get_if<SharedScanOperator>(&node.operation))
    return shared->plan_index;
  const auto* scan = std::get_if<ScanOperator>(&node.operation);
  if (scan == nullptr || !scan->difference) return std::nullopt;
  return scan->difference->plan_index;
}

// A tree whose rows are stored in the processes that compute them, for SharedScanOperators.
struct SharedPlan {
  PlanNode root;
  // Set by the optimizer: the processes that run the top slice, which are all that scan it.
  std::vector<NodeIndex> processes;
};

// The data nodes are chosen for each attempt to run a plan. Until then, its lists of processes hold
// these placeholders; see planner/node_placeholders.h.
//
// Stands for all nodes of QueryPlan::shards.
inline constexpr NodeIndex kShardNodes = 1024;
// Stands for one node that can read the replicated tables.
inline constexpr NodeIndex kAnyNode = kShardNodes + 1;
// kFirstNodeGroup + i stands for QueryPlan::node_groups[i].
inline constexpr NodeIndex kFirstNodeGroup = kShardNodes + 2;
static_assert(kShardNodes >= kMaxNodeCount);

struct NodeGroup {
  // If set, the group is the node that reads the shard of this hash.
  std::optional<uint64_t> key_hash;
  // Otherwise it is any subset of kShardNodes of this size.
  uint32_t node_count = 1;
};

struct QueryPlan {
  // Runs in the session.
  PlanNode root;
  // Indexed by ColumnId.
  std::vector<Type> column_types;
  // In an optimized plan each scans only earlier ones, and all have lower node ids than the root.
  std::vector<SharedPlan> shared_plans;
  // The number of data nodes that the optimizer assumed. The plan is also correct on another number
  // of nodes, unless this is 1: such a plan has no exchanges between data nodes.
  uint32_t node_count = 0;
  std::vector<NodeGroup> node_groups;

  // These two are set when the placeholders are replaced. A plan without kShardNodes that writes
  // nothing lists only the shards of its keys.
  ShardAssignment shards;
  // By node index; 0 for a node without a replica. Empty if no replicated table is used.
  std::vector<ReplicaId> replicated_replica_ids;
  // A join's keys also filter the inputs that a lower join equates with them. All processes must
  // derive the same remote filters, so this needs cluster version 8.
  bool filters_equated_inputs = false;

  ColumnId add_column(Type type) {
    column_types.push_back(type);
    return static_cast<ColumnId>(column_types.size() - 1);
  }
};

// Calls `visit` for the root of each shared plan, and then for the plan's own.
template <typename Plan, typename Visitor>
void visit_roots(Plan& plan, Visitor&& visit) {
  for (auto& shared : plan.shared_plans) visit(shared.root);
  visit(plan.root);
}

}  // namespace mpp

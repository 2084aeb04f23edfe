#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/error.h"
#include "common/vector.h"
#include "execution/expression_evaluator.h"
#include "execution/memory_budget.h"
#include "execution/plan.h"
#include "network/stream.h"
#include "storage/table_snapshot.h"

namespace mpp {

// One plan node's counters in one process.
struct OperatorStatistics {
  uint32_t plan_node_id = 0;
  uint64_t row_count = 0;
  uint64_t sent_byte_count = 0;
  uint64_t spilled_byte_count = 0;
  uint64_t scanned_row_group_count = 0;
  uint64_t pruned_row_group_count = 0;
  // Time spent in this operator; measured only for EXPLAIN ANALYZE.
  uint64_t nanoseconds = 0;
};

// Sets the next batch of an PostgresScanOperator, with all its `columns`; returns false at the end.
using ExternalSource = std::function<bool(Batch&)>;

// Adds rows to the node's buffer for the table. Does not block. Calls `done` once,
// on any thread, with their encode_batch() if a key conflict prevented that, or with an error.
using BufferRowsCallback =
    std::function<void(std::string unwritten_rows, std::optional<ErrorInfo>)>;
struct BufferedRows {
  ShardReplica replica;
  Batch rows;
  // See WriteRows.
  std::vector<RowId> origins;
};
using BufferRows =
    std::function<void(const WriteOperator& write, BufferedRows rows, BufferRowsCallback done)>;
// Sets the outcomes and origins. Waits only for the store's lock and for segment reads.
using ClaimRows = std::function<void(const ClaimOperator& claim, ShardReplica replica,
                                     std::span<RowClaim> claims)>;

class JoinTableCache;
class SegmentLoader;

// What one process supplies to run its slices of a query. Pointers outlive the execution.
struct QueryEnvironment {
  QueryId query_id;
  NodeIndex node_index = kCoordinatorIndex;
  StreamManager* streams = nullptr;
  MemoryBudget* memory_budget = nullptr;
  std::filesystem::path spill_directory;
  PostgresEvaluator* postgres_evaluator = nullptr;
  SessionSettings settings;
  bool is_timed = false;
  TableSnapshots tables;
  std::vector<ExternalSource> external_sources;
  // Data nodes only.
  BufferRows buffer_rows;
  ClaimRows claim_rows;
  // Optional.
  JoinTableCache* join_table_cache = nullptr;
  SegmentLoader* segment_loader = nullptr;
  // See ShardMap.
  uint64_t fence_gxid = 0;
};

enum class FetchResult {
  kBatch,     // The batch is set and has rows.
  kYielded,   // Work was done; check for interrupts and call again.
  kBlocked,   // Wait for a message, pass it to the StreamManager and call again.
  kFinished,  // The root has emitted all its rows.
};

// The session's slices of a query, run on the calling thread. The destructor stops them.
class RootExecution {
 public:
  static std::unique_ptr<RootExecution> create(std::shared_ptr<const QueryPlan> plan,
                                               QueryEnvironment environment);
  virtual ~RootExecution() = default;

  // Batches have plan.root.output_columns. Throws the first error of a local operator.
  virtual FetchResult fetch(Batch& batch) = 0;
  [[nodiscard]] virtual std::vector<OperatorStatistics> get_statistics() const = 0;
};

}  // namespace mpp

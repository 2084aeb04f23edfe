#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "engine/balance/probe_protocol.h"
#include "engine/monitoring_protocol.h"
#include "engine/query_protocol.h"
#include "network/mesh.h"

namespace mpp {

// Captures the tables for a statement, first asking the coordinator for unknown outcomes. Does not
// block. Calls `done` once, on any thread and possibly before it returns.
using CaptureTables =
    std::function<void(const TransactionContext& transaction, std::vector<TableRead> reads,
                       std::function<void(TableSnapshots, std::optional<ErrorInfo>)> done)>;

struct QueryManagerOptions {
  size_t thread_count = 1;
  // For running queries. Join tables over dimensions are cached in a further quarter of it.
  size_t memory_limit_bytes = size_t{256} << 20;
  std::filesystem::path spill_directory;
  StreamOptions streams;
  // If not set, every query builds its own join tables and remote filters.
  bool is_join_cache_enabled = true;
  // See RowGroupFilterBuilder.
  uint32_t row_group_filter_scan_count = 0;
};

// A data node's running queries, with their executor threads and streams. The methods do not block
// and are called on the network thread. The destructor cancels all queries and joins the threads.
class QueryManager {
 public:
  static std::unique_ptr<QueryManager> create(const MeshOptions& mesh_options, Mesh& mesh,
                                              QueryManagerOptions options,
                                              PostgresEvaluator& postgres_evaluator,
                                              CaptureTables capture_tables,
                                              BufferRows buffer_rows = {},
                                              ClaimRows claim_rows = {});
  virtual ~QueryManager() = default;

  virtual void start_query(StartQuery request) = 0;
  virtual void cancel_query(QueryId query_id) = 0;
  virtual std::vector<QueryProgress> list_progress() = 0;
  // Returns the activity since the previous call.
  virtual NodeActivity take_activity() = 0;
  virtual void handle_stream_message(Message message) = 0;
  // Fails the queries that exchange rows with that node; all of them for kCoordinatorIndex.
  virtual void handle_disconnect(NodeIndex node_index, const std::string& reason) = 0;
};

}  // namespace mpp

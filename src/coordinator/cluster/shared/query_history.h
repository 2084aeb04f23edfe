#pragma once

// A ring buffer in shared memory with the resource usage of the latest client statements. The first
// record_*() call of a statement adds its entry. Background workers record nothing.

#include <array>
#include <chrono>
#include <vector>

#include "engine/query_protocol.h"
#include "postgres/server.h"

namespace mpp {

struct QueryHistoryEntry {
  // Ascending; 0 in an unused slot.
  uint64_t id = 0;
  int32_t pid = 0;
  Oid database_oid = InvalidOid;
  Oid role_oid = InvalidOid;
  int64_t start_timestamp = 0;
  std::chrono::nanoseconds queue_time{};
  // The sum over the nodes that have reported.
  QueryUsage usage;
  int32_t pending_report_count = 0;
  // Both end at the first zero. Further OIDs and characters are omitted.
  std::array<Oid, 16> derived_table_oids{};
  std::array<char, 2048> text{};
};

// Adds its lifetime to the queue time of the current statement.
class QueueTimer {
 public:
  QueueTimer() = default;
  QueueTimer(const QueueTimer&) = delete;
  QueueTimer& operator=(const QueueTimer&) = delete;
  ~QueueTimer();

 private:
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

void record_query_dispatch(QueryId query_id, size_t node_count);
// A node's report may arrive during a later statement of the session.
void record_query_usage(QueryId query_id, const QueryUsage& usage);
void record_statement_derived_table(Oid object_oid);

// Returns the entries of the current database, oldest first.
std::vector<QueryHistoryEntry> list_query_history();

void initialize_query_history();

}  // namespace mpp

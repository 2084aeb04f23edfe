#pragma once

// A ring buffer in shared memory with the resource usage of the latest client statements. The first
// record_*() call of a statement adds its entry. Background workers record nothing.

#include <array>
#include <chrono>
#include <string>
#include <vector>

#include "engine/query_protocol.h"
#include "postgres/server.h"

namespace mpp {

struct QueryHistoryEntry {
  // Ascending; 0 in an unused slot.
  uint64_t id = 0;
  int32_t pid = 0;
  Oid database_oid = InvalidOid;
  // The session user, and the role that SET ROLE has chosen.
  Oid role_oid = InvalidOid;
  Oid current_role_oid = InvalidOid;
  int64_t start_timestamp = 0;
  // The role that has logged in. It has sent the whole text, which may precede a
  // SET SESSION AUTHORIZATION.
  Oid authenticated_role_oid = InvalidOid;
  std::chrono::nanoseconds queue_time{};
  // The sum over the nodes that have reported.
  QueryUsage usage;
  int32_t pending_report_count = 0;
  // The statement has read rows that its role may not select, about which `usage` reveals more than
  // EXPLAIN ANALYZE does.
  bool has_hidden_rows = false;
  // Ends at the first zero. Further OIDs are omitted.
  std::array<Oid, 16> derived_table_oids{};

  // C-style code. The first applies the rule of pg_stat_activity to the current user.
  [[nodiscard]] bool is_visible() const;
  [[nodiscard]] bool is_usage_visible() const;
};

struct RecordedStatement {
  QueryHistoryEntry entry;
  // May be truncated.
  std::string text;
  std::string search_path;
  // The output of SerializeParamList(). Empty if any part of the statement was too long.
  std::string parameters;
};

// While one exists, each statement that dispatches a query gets `has_hidden_rows`. The statement
// that dispatches the plan of a cursor need not be the one that has optimized it.
class HiddenRowScope {
 public:
  HiddenRowScope();
  HiddenRowScope(const HiddenRowScope&) = delete;
  HiddenRowScope& operator=(const HiddenRowScope&) = delete;
  ~HiddenRowScope();
};

// Adds its lifetime to the queue time of the current statement.
class QueueTimer {
 public:
  QueueTimer();
  QueueTimer(const QueueTimer&) = delete;
  QueueTimer& operator=(const QueueTimer&) = delete;
  ~QueueTimer();

 private:
  const uint64_t entry_id_;
  const std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
};

void record_query_dispatch(QueryId query_id, size_t node_count);
// A node's report may arrive during a later statement of the session.
void record_query_usage(QueryId query_id, const QueryUsage& usage);
void record_statement_derived_table(Oid object_oid);
void record_hidden_row_read();

// Returns the entries of the current database, oldest first.
std::vector<RecordedStatement> list_query_history();

void initialize_query_history();

}  // namespace mpp

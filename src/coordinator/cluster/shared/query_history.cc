#include "coordinator/cluster/shared/query_history.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <new>

#include "coordinator/cluster/shared/shared_state.h"

extern "C" {
#include "access/xact.h"
#include "mb/pg_wchar.h"
#include "storage/spin.h"
#include "tcop/tcopprot.h"
}

namespace mpp {
namespace {

constexpr size_t kHistoryEntryCount = 4096;

struct HistorySlot {
  HistorySlot() { SpinLockInit(&lock); }

  slock_t lock{};
  QueryHistoryEntry entry;
};

struct QueryHistory {
  std::atomic<uint64_t> last_id = 0;
  std::array<HistorySlot, kHistoryEntryCount> slots;
};

struct DispatchedQuery {
  uint64_t sequence = 0;
  uint64_t entry_id = 0;
};

QueryHistory* query_history;
// The session's latest queries, indexed by their sequence modulo the size.
std::array<DispatchedQuery, 256> dispatched_queries;

void access_slot(uint64_t id, absl::FunctionRef<void(QueryHistoryEntry&)> access) {
  HistorySlot& slot = query_history->slots[id % kHistoryEntryCount];
  SpinLockAcquire(&slot.lock);
  access(slot.entry);
  SpinLockRelease(&slot.lock);
}

// Has no effect if `id` is 0, or its entry has been overwritten.
void update_entry(uint64_t id, absl::FunctionRef<void(QueryHistoryEntry&)> update) {
  if (id == 0) return;
  access_slot(id, [&](QueryHistoryEntry& entry) {
    if (entry.id == id) update(entry);
  });
}

// Returns the id of the current statement's entry, or 0 outside a client's statement.
uint64_t ensure_statement_entry() {
  static uint64_t entry_id = 0;
  static int64_t entry_timestamp = 0;
  if (MyBackendType != B_BACKEND || debug_query_string == nullptr) return 0;
  if (entry_timestamp == GetCurrentStatementStartTimestamp()) return entry_id;
  entry_timestamp = GetCurrentStatementStartTimestamp();
  entry_id = ++query_history->last_id;
  QueryHistoryEntry new_entry{entry_id, MyProcPid, MyDatabaseId, GetSessionUserId(),
                              entry_timestamp};
  const auto max_length = static_cast<int>(new_entry.text.size() - 1);
  const auto length = static_cast<int>(strnlen(debug_query_string, max_length));
  std::copy_n(debug_query_string, pg_mbcliplen(debug_query_string, length, max_length),
              new_entry.text.begin());
  access_slot(entry_id, [&](QueryHistoryEntry& entry) {
    if (entry.id < new_entry.id) entry = new_entry;
  });
  return entry_id;
}

}  // namespace

QueueTimer::~QueueTimer() {
  const auto elapsed_time = std::chrono::steady_clock::now() - start_time_;
  update_entry(ensure_statement_entry(),
               [&](QueryHistoryEntry& entry) { entry.queue_time += elapsed_time; });
}

void record_query_dispatch(QueryId query_id, size_t node_count) {
  const uint64_t entry_id = ensure_statement_entry();
  dispatched_queries[query_id.sequence % dispatched_queries.size()] = {query_id.sequence, entry_id};
  update_entry(entry_id, [&](QueryHistoryEntry& entry) {
    entry.pending_report_count += static_cast<int32_t>(node_count);
  });
}

void record_query_usage(QueryId query_id, const QueryUsage& usage) {
  const DispatchedQuery& query = dispatched_queries[query_id.sequence % dispatched_queries.size()];
  if (query.sequence != query_id.sequence) return;
  update_entry(query.entry_id, [&](QueryHistoryEntry& entry) {
    entry.usage.cpu_nanoseconds += usage.cpu_nanoseconds;
    entry.usage.sent_byte_count += usage.sent_byte_count;
    entry.usage.spilled_byte_count += usage.spilled_byte_count;
    --entry.pending_report_count;
  });
}

void record_statement_derived_table(Oid object_oid) {
  update_entry(ensure_statement_entry(), [&](QueryHistoryEntry& entry) {
    for (Oid& oid : entry.derived_table_oids) {
      if (oid == InvalidOid) oid = object_oid;
      if (oid == object_oid) return;
    }
  });
}

std::vector<QueryHistoryEntry> list_query_history() {
  std::vector<QueryHistoryEntry> entries(kHistoryEntryCount);
  for (size_t index = 0; index < entries.size(); ++index) {
    access_slot(index, [&](const QueryHistoryEntry& entry) { entries[index] = entry; });
  }
  std::erase_if(entries,
                [](const QueryHistoryEntry& entry) { return entry.database_oid != MyDatabaseId; });
  std::ranges::sort(entries, {}, &QueryHistoryEntry::id);
  return entries;
}

void initialize_query_history() {
  add_shared_memory(
      "mpp query history", [] { return sizeof(QueryHistory); },
      [](void* memory) { query_history = new (memory) QueryHistory; });
}

}  // namespace mpp

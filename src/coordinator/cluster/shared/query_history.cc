#include "coordinator/cluster/shared/query_history.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <atomic>
#include <new>

#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_authid.h"
#include "mb/pg_wchar.h"
#include "storage/spin.h"
#include "tcop/pquery.h"
#include "tcop/tcopprot.h"
#include "utils/acl.h"
}

namespace mpp {
namespace {

constexpr size_t kHistoryEntryCount = 4096;
constexpr size_t kMaxStatementBytes = 8192;

struct HistorySlot {
  HistorySlot() { SpinLockInit(&lock); }

  slock_t lock{};
  QueryHistoryEntry entry;
  // Of the text, the search path and the parameters, which are concatenated in `statements`.
  std::array<size_t, 3> part_sizes{};
};

struct QueryHistory {
  std::atomic<uint64_t> last_id = 0;
  std::array<HistorySlot, kHistoryEntryCount> slots;
  // Guarded by the lock of the slot with the same index. Only the pages that are used are written.
  std::array<std::array<char, kMaxStatementBytes>, kHistoryEntryCount> statements;
};

struct DispatchedQuery {
  uint64_t sequence = 0;
  uint64_t entry_id = 0;
};

QueryHistory* query_history;
// The session's latest queries, indexed by their sequence modulo the size.
std::array<DispatchedQuery, 256> dispatched_queries;
int hidden_row_scope_count = 0;

// `access` must not throw or allocate.
void access_slot(uint64_t id, absl::FunctionRef<void(HistorySlot&, char* statement)> access) {
  HistorySlot& slot = query_history->slots[id % kHistoryEntryCount];
  SpinLockAcquire(&slot.lock);
  access(slot, query_history->statements[id % kHistoryEntryCount].data());
  SpinLockRelease(&slot.lock);
}

// Has no effect if `id` is 0, or its entry has been overwritten.
void update_entry(uint64_t id, absl::FunctionRef<void(QueryHistoryEntry&)> update) {
  if (id == 0) return;
  access_slot(id, [&](HistorySlot& slot, char*) {
    if (slot.entry.id == id) update(slot.entry);
  });
}

// Returns an empty string if the client's parameters need more than `max_size` bytes.
std::string serialize_parameters(size_t max_size) {
  ParamListInfo parameters = ActivePortal != nullptr ? ActivePortal->portalParams : nullptr;
  // The parameters of a PL/pgSQL cursor are not those of the client's statement.
  if (parameters != nullptr && parameters->paramFetch != nullptr) parameters = nullptr;
  const size_t size = call_postgres([&] { return EstimateParamListSpace(parameters); });
  if (size > max_size) return {};
  std::string bytes(size, '\0');
  char* position = bytes.data();
  call_postgres([&] { SerializeParamList(parameters, &position); });
  return bytes;
}

void add_entry(const QueryHistoryEntry& entry) {
  const auto length = static_cast<int>(strnlen(debug_query_string, kMaxStatementBytes + 1));
  const std::string_view text(debug_query_string,
                              length <= static_cast<int>(kMaxStatementBytes)
                                  ? length
                                  : pg_mbcliplen(debug_query_string, length, kMaxStatementBytes));
  std::string_view search_path = namespace_search_path;
  std::string parameters;
  if (length + search_path.size() < kMaxStatementBytes) {
    parameters = serialize_parameters(kMaxStatementBytes - length - search_path.size());
  } else {
    search_path = {};
  }
  access_slot(entry.id, [&](HistorySlot& slot, char* statement) {
    if (slot.entry.id > entry.id) return;
    slot.entry = entry;
    slot.part_sizes = {text.size(), search_path.size(), parameters.size()};
    for (const std::string_view part : {text, search_path, std::string_view(parameters)})
      statement = std::ranges::copy(part, statement).out;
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
  add_entry({entry_id, MyProcPid, MyDatabaseId, GetSessionUserId(), GetOuterUserId(),
             entry_timestamp, GetAuthenticatedUserId()});
  return entry_id;
}

}  // namespace

bool QueryHistoryEntry::is_visible() const {
  return has_privs_of_role(GetUserId(), ROLE_PG_READ_ALL_STATS) ||
         has_privs_of_role(GetUserId(), authenticated_role_oid);
}

bool QueryHistoryEntry::is_usage_visible() const {
  return has_hidden_rows ? superuser() : is_visible();
}

HiddenRowScope::HiddenRowScope() { ++hidden_row_scope_count; }
HiddenRowScope::~HiddenRowScope() { --hidden_row_scope_count; }

QueueTimer::QueueTimer() : entry_id_(ensure_statement_entry()) {}

QueueTimer::~QueueTimer() {
  const auto elapsed_time = std::chrono::steady_clock::now() - start_time_;
  update_entry(entry_id_, [&](QueryHistoryEntry& entry) { entry.queue_time += elapsed_time; });
}

void record_query_dispatch(QueryId query_id, size_t node_count) {
  const uint64_t entry_id = ensure_statement_entry();
  dispatched_queries[query_id.sequence % dispatched_queries.size()] = {query_id.sequence, entry_id};
  // A SECURITY DEFINER function or a foreign key check reads with the privileges of another role.
  const bool has_hidden_rows = hidden_row_scope_count > 0 || GetUserId() != GetOuterUserId();
  update_entry(entry_id, [&](QueryHistoryEntry& entry) {
    entry.has_hidden_rows |= has_hidden_rows;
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

void record_hidden_row_read() {
  update_entry(ensure_statement_entry(),
               [](QueryHistoryEntry& entry) { entry.has_hidden_rows = true; });
}

std::vector<RecordedStatement> list_query_history() {
  std::vector<RecordedStatement> statements;
  std::string bytes(kMaxStatementBytes, '\0');
  for (size_t index = 0; index < kHistoryEntryCount; ++index) {
    QueryHistoryEntry entry;
    std::array<size_t, 3> sizes{};
    access_slot(index, [&](const HistorySlot& slot, const char* statement) {
      entry = slot.entry;
      sizes = slot.part_sizes;
      std::copy_n(statement, sizes[0] + sizes[1] + sizes[2], bytes.begin());
    });
    if (entry.database_oid != MyDatabaseId) continue;
    statements.push_back({entry, bytes.substr(0, sizes[0]), bytes.substr(sizes[0], sizes[1]),
                          bytes.substr(sizes[0] + sizes[1], sizes[2])});
  }
  std::ranges::sort(statements, {}, [](const auto& statement) { return statement.entry.id; });
  return statements;
}

void initialize_query_history() {
  add_shared_memory(
      "mpp query history", [] { return sizeof(QueryHistory); },
      [](void* memory) { query_history = new (memory) QueryHistory; });
}

}  // namespace mpp

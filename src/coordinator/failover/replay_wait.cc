#include "coordinator/failover/replay_wait.h"

#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/cluster/shared/standby.h"
#include "coordinator/failover/catalog_dependence.h"
#include "coordinator/failover/deferred_role_check.h"
#include "coordinator/failover/monitoring_query.h"
#include "coordinator/failover/read_confirmation.h"
#include "coordinator/failover/unused_snapshot.h"
#include "postgres/client_session.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/transam.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "catalog/namespace.h"
#include "catalog/pg_authid_d.h"
#include "storage/proc.h"
#include "storage/sinval.h"
#include "tcop/pquery.h"
#include "utils/acl.h"
#include "utils/guc.h"
#include "utils/guc_hooks.h"
#include "utils/inval.h"
#include "utils/snapmgr.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::microseconds kMinPollInterval = 50us;
constexpr std::chrono::microseconds kMaxPollInterval = 10ms;
constexpr std::chrono::milliseconds kLookupTimeout = 1s;
// For a session whose earlier snapshot may be what the replay waits for.
constexpr std::chrono::milliseconds kConflictLookupTimeout = 100ms;

// A client's message is identified by the time of its arrival.
TimestampTz current_message_time = 0;
TimestampTz lookup_message_time = 0;
// SharedInvalidMessageCounter at the first lookup of that message.
uint64 lookup_invalidation_count = 0;
bool is_search_path_suspect = false;
// The last message whose query has been exempted from the wait.
TimestampTz exempt_message_time = 0;
// Whether invalidations have been received, but not applied.
bool are_caches_stale = false;
// Whether the transaction's first snapshot was current, or has been imported.
bool is_first_snapshot_final = false;

struct WaitLimits {
  std::chrono::milliseconds timeout;
  // Whether any progress of the replay restarts the timeout.
  bool is_extended_by_progress = true;
};

enum class WaitResult : uint8_t { kCurrent, kPositionUnknown, kReplayStalled };

// A promotion ends the wait, because a server is elected only if it has every acknowledged commit.
// `snapshot` may be null.
WaitResult wait_for_replay(WaitLimits limits, const UnusedSnapshot* snapshot) {
  const uint64_t round_number = request_confirmation();
  auto deadline = Clock::now() + limits.timeout;
  std::optional<uint64_t> position;
  while (RecoveryInProgress() && !(position = wait_for_commit_position(round_number))) {
    check_for_interrupts();
    if (Clock::now() >= deadline) return WaitResult::kPositionUnknown;
  }
  XLogRecPtr replayed_position = InvalidXLogRecPtr;
  for (auto interval = kMinPollInterval; RecoveryInProgress();
       interval = std::min(2 * interval, kMaxPollInterval)) {
    const XLogRecPtr previous = std::exchange(replayed_position, GetXLogReplayRecPtr(nullptr));
    if (replayed_position >= position) break;
    if (replayed_position == previous) {
      if (interval == kMaxPollInterval && snapshot != nullptr) snapshot->end_recovery_conflict();
    } else if (limits.is_extended_by_progress) {
      deadline = Clock::now() + limits.timeout;
    }
    if (Clock::now() >= deadline) {
      if (limits.timeout >= kLookupTimeout) get_stalled_replay_position() = replayed_position;
      return WaitResult::kReplayStalled;
    }
    pgstat_report_wait_start(WAIT_EVENT_SYNC_REP);
    pg_usleep(interval.count());
    pgstat_report_wait_end();
    check_for_interrupts();
  }
  return WaitResult::kCurrent;
}

WaitResult catch_up(WaitLimits limits) {
  UnusedSnapshot snapshot;
  WaitResult result = WaitResult::kCurrent;
  try {
    result = wait_for_replay(limits, &snapshot);
  } catch (const Error&) {
    // The transaction's snapshot survives a rollback to a savepoint.
    snapshot.advance();
    throw;
  }
  snapshot.advance();
  if (result != WaitResult::kCurrent) return result;
  call_postgres(AcceptInvalidationMessages);
  run_deferred_role_check();
  current_message_time = GetCurrentStatementStartTimestamp();
  is_first_snapshot_final = FirstSnapshotSet;
  return result;
}

// Logical decoding reads the past, and needs no later WAL.
bool is_standby_transaction() {
  return is_standby_configured() && is_client_session() && RecoveryInProgress() &&
         IsNormalProcessingMode() && IsTransactionState() && !HistoricSnapshotActive();
}

// Only a replication slot gives a standby's transaction a snapshot that is not from the recovery.
bool has_final_snapshot() {
  return IsolationUsesXactSnapshot() &&
         (is_first_snapshot_final ||
          (FirstSnapshotSet && !GetTransactionSnapshot()->takenDuringRecovery));
}

// It reads only the server's status, and must be able to do so in any state.
bool is_mppctl_session() { return strcmp(application_name, "mppctl") == 0; }

// Nested statements and the later fetches of a portal have begun before.
bool is_wait_needed() {
  if (!is_standby_transaction() || is_statement_running() ||
      (ActivePortal != nullptr && ActivePortal->queryDesc != nullptr))
    return false;
  if (has_final_snapshot()) return false;
  if (current_message_time != GetCurrentStatementStartTimestamp()) return true;
  is_first_snapshot_final = FirstSnapshotSet;
  return false;
}

Error make_catalog_change_error() {
  return {sqlstate::kSerializationFailure,
          "the statement was planned before this standby had replayed a change of the catalog",
          {},
          "Retry the transaction."};
}

void note_catalog_use() {
  if (std::exchange(lookup_message_time, GetCurrentStatementStartTimestamp()) !=
      GetCurrentStatementStartTimestamp())
    lookup_invalidation_count = SharedInvalidMessageCounter;
}

// The first lookup has resolved the schemas of the search path before its hook.
void check_search_path() {
  SearchPathMatcher* used_path = GetSearchPathMatcher(CurrentMemoryContext);
  request_name_lookup_hook();
  if (!SearchPathMatchesCurrentEnvironment(used_path))
    call_cpp([] { throw make_catalog_change_error(); });
}

bool may_depend_on_user_objects(const PlannedStmt& plan) {
  // A cached plan does not list the functions that have become constants.
  if (ActivePortal != nullptr && ActivePortal->cplan != nullptr) return true;
  foreach_oid(relation_oid, plan.relationOids) {
    if (relation_oid >= FirstNormalObjectId) return true;
  }
  return list_length(plan.invalItems) > (is_marked_catalog_independent(plan) ? 1 : 0);
}

// For a statement that may be a status query, which a stalled standby must answer too.
void try_catch_up() {
  if (!is_commit_position_recent() || GetRecoveryPauseState() != RECOVERY_NOT_PAUSED ||
      GetXLogReplayRecPtr(nullptr) == get_stalled_replay_position() || is_mppctl_session())
    return;
  const WaitLimits limits{holds_earlier_snapshot() ? kConflictLookupTimeout : kLookupTimeout,
                          !has_privs_of_role(GetUserId(), ROLE_PG_MONITOR)};
  call_cpp([&] { catch_up(limits); });
}

void check_wait_result(WaitResult result, std::chrono::milliseconds timeout) {
  if (result == WaitResult::kCurrent) return;
  throw Error(sqlstate::kConnectionFailure,
              fmt::format("this standby coordinator may lack commits: {} within {} ({} ms)",
                          result == WaitResult::kReplayStalled
                              ? "its replay did not advance"
                              : "neither its coordinator nor the data nodes confirmed its WAL",
                          timeout == get_peer_timeout() ? "mpp.peer_timeout" : "statement_timeout",
                          timeout.count()),
              {}, "Connect to the coordinator, for example with target_session_attrs=primary.");
}

void require_replay() {
  check_wait_result(catch_up({get_peer_timeout()}), get_peer_timeout());
  if (lookup_message_time == current_message_time &&
      lookup_invalidation_count != SharedInvalidMessageCounter) {
    throw make_catalog_change_error();
  }
}

// One message can change its role after its wait, and a promoted server waits no more.
void check_role_if_current() {
  if (current_message_time == GetCurrentStatementStartTimestamp() || !RecoveryInProgress())
    call_cpp(run_deferred_role_check);
}

void await_replay_before_assignment(VariableSetStmt* statement) {
  if (statement->name == nullptr || !is_catalog_setting(statement->name) || is_mppctl_session())
    return;
  const char* value = ExtractSetVariableArgs(statement);
  if (value == nullptr || *value == '\0') return;
  if (pg_strcasecmp(statement->name, "role") == 0) {
    if (strcmp(value, "none") == 0) return;
    if (may_import_snapshot()) {
      await_replay_before_lookup();
      if (is_wait_needed()) defer_role_check(value);
      return;
    }
  }
  call_cpp(require_replay);
}

}  // namespace

void request_name_lookup_hook() {
  if (is_standby_configured() && RecoveryInProgress())
    assign_search_path(namespace_search_path, nullptr);
}

void await_replay_before_lookup() {
  if (!is_wait_needed() || !INTERRUPTS_CAN_BE_PROCESSED() ||
      lookup_message_time == GetCurrentStatementStartTimestamp())
    return;
  note_catalog_use();
  try_catch_up();
  is_search_path_suspect = lookup_invalidation_count != SharedInvalidMessageCounter;
}

PlannedStmt* plan_with_replay_exemption(Query* query,
                                        absl::FunctionRef<PlannedStmt*()> plan_query) {
  const bool is_independent = is_standby_transaction() && is_catalog_independent(query);
  PlannedStmt* plan = plan_query();
  if (is_independent) mark_catalog_independent(*plan);
  return plan;
}

void await_replay_before_query(const PlannedStmt& plan) {
  if (std::exchange(is_search_path_suspect, false)) check_search_path();
  check_role_if_current();
  if (!is_wait_needed()) return;
  // With an empty search path, a cached plan has passed no hook.
  if (may_depend_on_user_objects(plan)) note_catalog_use();
  const bool is_exempt =
      (is_marked_catalog_independent(plan) || is_mppctl_session()) &&
      (may_depend_on_user_objects(plan) ? is_monitoring_query(plan) : is_status_query(plan));
  // Later statements of the transaction would read with this statement's snapshot.
  if ((IsolationUsesXactSnapshot() && IsTransactionBlock()) || !is_exempt) {
    return call_cpp(require_replay);
  }
  if (lookup_message_time != GetCurrentStatementStartTimestamp()) try_catch_up();
  exempt_message_time = GetCurrentStatementStartTimestamp();
}

void await_replay_before_function(Oid function_oid) {
  if (is_wait_needed() && (!is_monitoring_function(function_oid) || may_run_query(function_oid)))
    call_cpp(require_replay);
}

void await_replay_before_utility(PlannedStmt* plan) {
  if (PlannedStmtRequiresSnapshot(plan)) check_role_if_current();
  if (!is_wait_needed()) return;
  Node* statement = plan->utilityStmt;
  if (IsA(statement, VariableSetStmt)) {
    const char* name = castNode(VariableSetStmt, statement)->name;
    is_first_snapshot_final |=
        name != nullptr && strcmp(name, "TRANSACTION SNAPSHOT") == 0 && !IsSubTransaction();
    await_replay_before_assignment(castNode(VariableSetStmt, statement));
  } else if (PlannedStmtRequiresSnapshot(plan) && !IsA(statement, AlterSystemStmt)) {
    call_cpp(require_replay);
  }
}

void check_error_is_current(std::string_view sqlstate) {
  const bool is_path_suspect = std::exchange(is_search_path_suspect, false);
  if (!is_standby_transaction() || is_mppctl_session()) return;
  const TimestampTz message_time = GetCurrentStatementStartTimestamp();
  if (is_path_suspect && lookup_message_time == message_time) throw make_catalog_change_error();
  if (current_message_time == message_time || has_final_snapshot()) return;
  // The lookup of a missing schema calls no hook, and one message may have several statements.
  const bool is_name_unknown = sqlstate == "42P01" || sqlstate == "3F000";
  if (!is_name_unknown &&
      (lookup_message_time != message_time || exempt_message_time == message_time))
    return;
  note_catalog_use();
  // Interrupts are held, so the wait must end by itself.
  std::chrono::milliseconds timeout = get_peer_timeout();
  if (StatementTimeout > 0)
    timeout = std::min(timeout, std::chrono::milliseconds(StatementTimeout));
  check_wait_result(wait_for_replay({timeout, false}, nullptr), timeout);
  // Applying them could read the catalog, which is unsafe before the transaction has been aborted.
  ReceiveSharedInvalidMessages([](SharedInvalidationMessage*) { are_caches_stale = true; },
                               [] { are_caches_stale = true; });
  if (lookup_invalidation_count != SharedInvalidMessageCounter) throw make_catalog_change_error();
}

void finish_error_check() {
  if (std::exchange(are_caches_stale, false)) InvalidateSystemCaches();
}

void reset_replay_wait() { is_first_snapshot_final = false; }

}  // namespace mpp

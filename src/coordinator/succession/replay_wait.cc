#include "coordinator/succession/replay_wait.h"

#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/cluster/shared/standby.h"
#include "coordinator/succession/monitoring_query.h"
#include "coordinator/succession/read_confirmation.h"
#include "coordinator/succession/unused_snapshot.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/transam.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "access/xlogrecovery.h"
#include "catalog/namespace.h"
#include "catalog/pg_authid_d.h"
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
// Whether the transaction's first snapshot was current, or has been imported.
bool is_first_snapshot_final = false;

struct WaitLimits {
  std::chrono::milliseconds timeout;
  // Whether any progress of the replay restarts the timeout.
  bool is_extended_by_progress = true;
};

enum class WaitResult : uint8_t { kCurrent, kPositionUnknown, kReplayStalled };

// A promotion ends the wait, because a server is elected only if it has every acknowledged commit.
WaitResult wait_for_replay(WaitLimits limits, UnusedSnapshot& snapshot) {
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
      if (interval == kMaxPollInterval) snapshot.end_recovery_conflict();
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
    result = wait_for_replay(limits, snapshot);
  } catch (const Error&) {
    // The transaction's snapshot survives a rollback to a savepoint.
    snapshot.advance();
    throw;
  }
  snapshot.advance();
  if (result != WaitResult::kCurrent) return result;
  call_postgres(AcceptInvalidationMessages);
  current_message_time = GetCurrentStatementStartTimestamp();
  is_first_snapshot_final = FirstSnapshotSet;
  return result;
}

// Nested statements and the later fetches of a portal have begun before.
bool is_wait_needed() {
  if (!is_standby_configured() || !AmRegularBackendProcess() || !RecoveryInProgress() ||
      !IsNormalProcessingMode() || !IsTransactionState() || is_statement_running() ||
      (ActivePortal != nullptr && ActivePortal->queryDesc != nullptr))
    return false;
  if (IsolationUsesXactSnapshot() && is_first_snapshot_final) return false;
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
  return plan.invalItems != NIL;
}

// For a statement that may be a status query, which a stalled standby must answer too.
void try_catch_up() {
  if (!is_commit_position_recent() || GetRecoveryPauseState() != RECOVERY_NOT_PAUSED ||
      GetXLogReplayRecPtr(nullptr) == get_stalled_replay_position() ||
      strcmp(application_name, "mppctl") == 0)
    return;
  const WaitLimits limits{holds_earlier_snapshot() ? kConflictLookupTimeout : kLookupTimeout,
                          !has_privs_of_role(GetUserId(), ROLE_PG_MONITOR)};
  call_cpp([&] { catch_up(limits); });
}

void require_replay() {
  const WaitResult result = catch_up({get_peer_timeout()});
  if (result != WaitResult::kCurrent) {
    throw Error(sqlstate::kConnectionFailure,
                fmt::format("this standby coordinator may lack commits: {} within mpp.peer_timeout "
                            "({} ms)",
                            result == WaitResult::kReplayStalled
                                ? "its replay did not advance"
                                : "neither its coordinator nor the data nodes confirmed its WAL",
                            get_peer_timeout().count()),
                {}, "Connect to the coordinator, for example with target_session_attrs=primary.");
  }
  if (lookup_message_time == current_message_time &&
      lookup_invalidation_count != SharedInvalidMessageCounter) {
    throw make_catalog_change_error();
  }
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

void await_replay_before_query(const PlannedStmt& plan) {
  if (std::exchange(is_search_path_suspect, false)) check_search_path();
  if (!is_wait_needed()) return;
  // With an empty search path, a cached plan has passed no hook.
  if (may_depend_on_user_objects(plan)) note_catalog_use();
  // The planner may have replaced a user's function or view by its result.
  const bool is_exempt =
      may_depend_on_user_objects(plan) ? is_monitoring_query(plan) : is_status_query(plan);
  // Later statements of the transaction would read with this statement's snapshot.
  if ((IsolationUsesXactSnapshot() && IsTransactionBlock()) || !is_exempt) {
    call_cpp(require_replay);
  } else if (lookup_message_time != GetCurrentStatementStartTimestamp()) {
    try_catch_up();
  }
}

void await_replay_before_function(Oid function_oid) {
  if (is_wait_needed() && (!is_monitoring_function(function_oid) || may_run_query(function_oid)))
    call_cpp(require_replay);
}

void await_replay_before_utility(PlannedStmt* plan) {
  if (!is_wait_needed()) return;
  Node* statement = plan->utilityStmt;
  if (IsA(statement, VariableSetStmt)) {
    const char* name = castNode(VariableSetStmt, statement)->name;
    is_first_snapshot_final |=
        name != nullptr && strcmp(name, "TRANSACTION SNAPSHOT") == 0 && !IsSubTransaction();
  } else if (PlannedStmtRequiresSnapshot(plan) && !IsA(statement, AlterSystemStmt)) {
    call_cpp(require_replay);
  }
}

void reset_replay_wait() { is_first_snapshot_final = false; }

}  // namespace mpp

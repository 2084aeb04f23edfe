#include "coordinator/failover/result_gate.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "coordinator/cluster/session/commit_position.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "coordinator/cluster/shared/standby.h"
#include "coordinator/failover/client_redirection.h"
#include "coordinator/failover/monitoring_query.h"
#include "coordinator/failover/read_confirmation.h"
#include "coordinator/failover/replay_wait.h"
#include "postgres/client_session.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "libpq/libpq.h"
#include "port/pg_bswap.h"
#include "replication/logicalworker.h"
#include "replication/origin.h"
#include "replication/walsender.h"
#include "replication/walsender_private.h"
#include "tcop/pquery.h"
#include "tcop/utility.h"
#include "utils/fmgroids.h"
#include "utils/guc.h"
}

namespace mpp {
namespace {

// SQLSTATE prefixes of the errors that do not depend on stored data: connection exceptions, invalid
// transaction states, insufficient resources, operator interventions and syntax errors.
constexpr std::string_view kDataIndependentErrors[] = {"08", "25", "53", "57", "42601"};

const PQcommMethods* socket_methods;

// Whether the client's current statement has requested a round. Its nested statements share that
// round.
bool has_statement_round = false;
// The round that must be confirmed before the next result is sent. It is 0 if only the server's
// disk must be.
std::optional<uint64_t> pending_round_number;
// Whether the statement reads WAL, which has commits that still wait for the standby.
bool is_decoding_wal = false;

void request_statement_round(absl::FunctionRef<bool()> needs_confirmation) {
  if (has_statement_round ||
      (!is_standby_required() && get_history_state() == HistoryState::kConfirmed))
    return;
  if (!is_client_session() || !IsNormalProcessingMode() || RecoveryInProgress() ||
      !needs_confirmation())
    return;
  has_statement_round = true;
  pending_round_number = call_cpp(request_confirmation);
}

void confirm_pending_round() {
  if (!pending_round_number) return;
  wait_for_confirmation(*pending_round_number);
  require_current_history();
  if (is_decoding_wal) require_replicated(GetFlushRecPtr(nullptr));
  is_decoding_wal = false;
  pending_round_number.reset();
}

// A client may pass its transaction's id to pg_xact_status after a crash. No id is assigned in
// parallel mode, which the start of the executor precedes.
void protect_assigned_gxid() {
  if (TransactionIdIsValid(GetTopTransactionIdIfAny()) && IsTransactionState() &&
      !IsInParallelMode() && is_client_session()) {
    call_cpp(make_assigned_gxid_unique);
  }
}

// `fields` is the body of an ErrorResponse: strings that each begin with a field type.
std::string_view find_error_field(std::string_view fields, char type) {
  for (const std::string_view field : absl::StrSplit(fields, '\0', absl::SkipEmpty())) {
    if (field[0] == type) return field.substr(1);
  }
  return {};
}

bool may_depend_on_data(std::string_view sqlstate) {
  return !sqlstate.empty() &&
         std::ranges::none_of(kDataIndependentErrors, [&](std::string_view prefix) {
           return sqlstate.starts_with(prefix);
         });
}

// The server is already reporting an error, so a failure replaces it instead of being raised.
int put_error_message(std::string_view fields) {
  std::string replacement;
  if (const auto sqlstate = find_error_field(fields, PG_DIAG_SQLSTATE);
      may_depend_on_data(sqlstate)) {
    // Parse analysis and planning precede the hooks.
    request_statement_round([] { return true; });
    try {
      confirm_pending_round();
      if (find_error_field(fields, PG_DIAG_SEVERITY_NONLOCALIZED) == "ERROR")
        check_error_is_current(sqlstate);
    } catch (const Error& error) {
      const ErrorInfo& info = error.get_info();
      replacement = fmt::format("SERROR{0}VERROR{0}C{1}{0}M{2}{0}H{3}{0}{0}", '\0', info.sqlstate,
                                info.message, info.hint);
      fields = replacement;
    }
  }
  pending_round_number.reset();
  has_statement_round = false;
  return socket_methods->putmessage(PqMsg_ErrorResponse, fields.data(), fields.size());
}

int put_message(char type, const char* body, size_t byte_count) {
  if (type != PqMsg_DataRow && type != PqMsg_CopyData) request_name_lookup_hook();
  switch (type) {
    case PqMsg_ErrorResponse:
      return put_error_message({body, byte_count});
    case PqMsg_FunctionCallResponse:
      request_statement_round([] { return true; });
      [[fallthrough]];
    case PqMsg_CommandComplete:
    case PqMsg_PortalSuspended:
      has_statement_round = false;
      [[fallthrough]];
    case PqMsg_DataRow:
    case PqMsg_CopyData:
    case PqMsg_NoticeResponse:
      // Only the server's own diagnostics are sent while interrupts are held, and it may not wait
      // then.
      if (!INTERRUPTS_CAN_BE_PROCESSED()) break;
      if (pending_round_number) call_cpp(confirm_pending_round);
      // The protection assigns the subtransaction's id, which a notice may be interrupting.
      if (type == PqMsg_NoticeResponse ? TransactionIdIsValid(GetCurrentTransactionIdIfAny())
                                       : type != PqMsg_CommandComplete) {
        protect_assigned_gxid();
      }
      break;
    case PqMsg_BackendKeyData:
      call_cpp(redirect_new_client);
      break;
    case PqMsg_ReadyForQuery:
      finish_error_check();
      [[fallthrough]];
    case PqMsg_BindComplete:
      has_statement_round = false;
      break;
    default:
      break;
  }
  return socket_methods->putmessage(type, body, byte_count);
}

// A logical WAL sender decodes the commits that still wait for the standby too. Its message 'w'
// begins with the position of the change, which for a commit is the end of its record.
void put_stream_message(char type, const char* body, size_t byte_count) {
  static uint64_t replicated_position = 0;
  if (am_db_walsender && type == PqMsg_CopyData && byte_count > sizeof(uint64_t) &&
      body[0] == 'w' && MyWalSnd->kind == REPLICATION_KIND_LOGICAL && !RecoveryInProgress()) {
    uint64_t position = 0;
    memcpy(&position, body + 1, sizeof position);
    if (pg_ntoh64(position) >= replicated_position) {
      const uint64_t flush_position = GetFlushRecPtr(nullptr);
      call_cpp([&] {
        require_replicated(std::min<uint64_t>(pg_ntoh64(position), flush_position));
        require_current_history();
      });
      replicated_position = pg_ntoh64(position) + 1;
    }
  }
  socket_methods->putmessage_noblock(type, body, byte_count);
}

// A subscription's worker confirms to the publisher what it has committed, and at its start all
// that its replication origin shows. The publisher never sends those changes again.
void prepare_subscription_commit() {
  if (is_standby_configured() && synchronous_commit < SYNCHRONOUS_COMMIT_REMOTE_FLUSH)
    SetConfigOption("synchronous_commit", "on", PGC_USERSET, PGC_S_SESSION);
  static bool has_checked_origin = false;
  if (has_checked_origin || replorigin_session_origin == InvalidRepOriginId) return;
  call_cpp([] {
    require_current_history();
    store_earlier_commits();
  });
  has_checked_origin = true;
}

}  // namespace

void install_result_gate() {
  static PQcommMethods gated_methods = *PqCommMethods;
  gated_methods.putmessage = put_message;
  gated_methods.putmessage_noblock = put_stream_message;
  socket_methods = std::exchange(PqCommMethods, &gated_methods);
}

void request_query_confirmation(const PlannedStmt& plan) {
  await_replay_before_query(plan);
  protect_assigned_gxid();
  request_statement_round([&] { return !is_monitoring_query(plan); });
}

void request_function_confirmation(Oid function_oid) {
  await_replay_before_function(function_oid);
  is_decoding_wal |= function_oid == F_PG_LOGICAL_SLOT_GET_CHANGES ||
                     function_oid == F_PG_LOGICAL_SLOT_GET_BINARY_CHANGES ||
                     function_oid == F_PG_LOGICAL_SLOT_PEEK_CHANGES ||
                     function_oid == F_PG_LOGICAL_SLOT_PEEK_BINARY_CHANGES;
  request_statement_round([&] { return !is_monitoring_function(function_oid); });
}

void request_utility_confirmation(PlannedStmt* plan) {
  await_replay_before_utility(plan);
  const Node* statement = plan->utilityStmt;
  if (IsA(statement, TransactionStmt)) {
    const TransactionStmtKind kind = reinterpret_cast<const TransactionStmt*>(statement)->kind;
    // In a transaction block, PostgreSQL refuses both.
    if ((kind != TRANS_STMT_COMMIT_PREPARED && kind != TRANS_STMT_ROLLBACK_PREPARED) ||
        IsTransactionBlock())
      return;
    track_commit_phase(true);
    return call_cpp(prepare_two_phase_decision);
  }
  // These change files or another server before their commit, which must then not be refused.
  if ((IsA(statement, DropTableSpaceStmt) || IsA(statement, CreateTableSpaceStmt) ||
       IsA(statement, DropdbStmt) || IsA(statement, AlterDatabaseStmt) ||
       IsA(statement, CreateSubscriptionStmt) || IsA(statement, AlterSubscriptionStmt) ||
       IsA(statement, DropSubscriptionStmt)) &&
      synchronous_commit >= SYNCHRONOUS_COMMIT_REMOTE_FLUSH) {
    call_cpp(require_commit_quorum);
  }
  // The statements and functions of a DO block request their own round.
  request_statement_round([&] {
    return PlannedStmtRequiresSnapshot(plan) && !IsA(statement, AlterSystemStmt) &&
           !IsA(statement, DoStmt);
  });
}

// No error may follow a commit, so the wait precedes it. A commit record that the standby must
// flush is a confirmation by itself.
void await_confirmation_before_commit() {
  if (IsLogicalWorker()) prepare_subscription_commit();
  if (pending_round_number && !(is_standby_required() && is_commit_synchronous() &&
                                get_history_state() == HistoryState::kConfirmed)) {
    call_cpp(confirm_pending_round);
  }
}

void note_confirmed_commit() { pending_round_number.reset(); }

}  // namespace mpp

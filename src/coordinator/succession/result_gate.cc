#include "coordinator/succession/result_gate.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "coordinator/cluster/shared/standby.h"
#include "coordinator/succession/client_redirection.h"
#include "coordinator/succession/read_confirmation.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/catalog.h"
#include "catalog/pg_authid_d.h"
#include "executor/executor.h"
#include "libpq/libpq.h"
#include "tcop/pquery.h"
#include "tcop/utility.h"
#include "utils/acl.h"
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
// The round that must be confirmed before the next result is sent, or 0.
uint64_t pending_round_number = 0;

void request_statement_round(absl::FunctionRef<bool()> needs_confirmation) {
  if (has_statement_round || !is_standby_required()) return;
  if (!AmRegularBackendProcess() || !IsNormalProcessingMode() || RecoveryInProgress()) return;
  if (!needs_confirmation()) return;
  has_statement_round = true;
  pending_round_number = call_cpp(request_confirmation);
}

void confirm_pending_round() {
  if (pending_round_number == 0) return;
  wait_for_confirmation(pending_round_number);
  pending_round_number = 0;
}

// An operator must be able to inspect a coordinator whose standby is lost. The status views read
// functions, which they join with the names in shared catalogs.
bool is_monitoring_query(const PlannedStmt& plan) {
  bool has_function = false;
  bool has_shared_catalog = false;
  foreach_node(RangeTblEntry, entry, plan.rtable) {
    has_function |= entry->rtekind == RTE_FUNCTION;
    if (entry->rtekind != RTE_RELATION || entry->relkind == RELKIND_VIEW) continue;
    if (!IsSharedRelation(entry->relid)) return false;
    has_shared_catalog = true;
  }
  return (has_function || !has_shared_catalog) && has_privs_of_role(GetUserId(), ROLE_PG_MONITOR);
}

// `fields` is the body of an ErrorResponse: strings that each begin with a field type.
bool may_depend_on_data(std::string_view fields) {
  for (const std::string_view field : absl::StrSplit(fields, '\0', absl::SkipEmpty())) {
    if (field[0] != PG_DIAG_SQLSTATE) continue;
    return std::ranges::none_of(kDataIndependentErrors, [&](std::string_view prefix) {
      return field.substr(1).starts_with(prefix);
    });
  }
  return false;
}

// The server is already reporting an error, so a failure replaces it instead of being raised.
int put_error_message(std::string_view fields) {
  std::string replacement;
  if (may_depend_on_data(fields)) {
    // Parse analysis and planning precede the hooks.
    request_statement_round([] { return true; });
    try {
      confirm_pending_round();
    } catch (const Error& error) {
      const ErrorInfo& info = error.get_info();
      replacement = fmt::format("SERROR{0}VERROR{0}C{1}{0}M{2}{0}H{3}{0}{0}", '\0', info.sqlstate,
                                info.message, info.hint);
      fields = replacement;
    }
  }
  pending_round_number = 0;
  has_statement_round = false;
  return socket_methods->putmessage(PqMsg_ErrorResponse, fields.data(), fields.size());
}

int put_message(char type, const char* body, size_t byte_count) {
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
      if (pending_round_number != 0 && INTERRUPTS_CAN_BE_PROCESSED()) {
        call_cpp(confirm_pending_round);
      }
      break;
    case PqMsg_BackendKeyData:
      call_cpp(redirect_new_client);
      break;
    case PqMsg_BindComplete:
    case PqMsg_ReadyForQuery:
      has_statement_round = false;
      break;
    default:
      break;
  }
  return socket_methods->putmessage(type, body, byte_count);
}

}  // namespace

void install_result_gate() {
  static PQcommMethods gated_methods = *PqCommMethods;
  gated_methods.putmessage = put_message;
  socket_methods = std::exchange(PqCommMethods, &gated_methods);
}

void request_query_confirmation(const PlannedStmt& plan) {
  request_statement_round([&] { return !is_monitoring_query(plan); });
}

void request_utility_confirmation(PlannedStmt* plan) {
  request_statement_round([&] {
    return PlannedStmtRequiresSnapshot(plan) && !IsA(plan->utilityStmt, AlterSystemStmt);
  });
}

// No error may follow a commit, so the wait precedes it. A commit record that the standby must
// flush is a confirmation by itself.
void await_confirmation_before_commit() {
  if (pending_round_number != 0 && !will_commit_wait_for_standby()) call_cpp(confirm_pending_round);
}

void note_confirmed_commit() { pending_round_number = 0; }

}  // namespace mpp

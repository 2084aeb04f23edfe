// The wait for a transaction that holds a row lock on a data node.

#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/session/transaction_state.h"
#include "coordinator/cluster/session/transaction_wait.h"
#include "coordinator/cluster/shared/outcome_queue.h"
#include "coordinator/cluster/shared/standby.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlog.h"
}

namespace mpp {

bool wait_for_transaction(Gxid gxid, NodeIndex node_index, bool is_conditional) {
  if (gxid == transaction_state.context.gxid) {
    throw_error(sqlstate::kInternalError, "transaction {} cannot wait for itself", gxid);
  }
  Outcome outcome = find_outcome(gxid);
  if (outcome == Outcome::kRunning) {
    if (is_conditional) return false;
    wait_for_lock_release(gxid, node_index);
    outcome = find_outcome(gxid);
    if (outcome == Outcome::kRunning) return true;
  }
  if (outcome == Outcome::kUnknown) {
    throw_error(sqlstate::kDataCorrupted, "pg_xact has no status for transaction {}", gxid);
  }
  if (outcome == Outcome::kCommitted && !is_commit_known_replicated(gxid))
    require_replicated(GetFlushRecPtr(nullptr));
  notify_nodes({&node_index, 1}, SettleTransactions{{{gxid, outcome == Outcome::kCommitted}}});
  return true;
}

}  // namespace mpp

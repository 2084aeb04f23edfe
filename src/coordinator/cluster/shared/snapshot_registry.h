#pragma once

// The snapshots that each session may still read with, in shared memory. A session never updates
// its list incrementally: it replaces the list with all snapshots that PostgreSQL holds for it.

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "postgres/server.h"

namespace mpp {

struct SessionSnapshots {
  // Increases only at a moment at which the list contains every snapshot that the session holds.
  uint64_t version = 0;
  // The session has sent a snapshot to the nodes in its current transaction.
  bool has_used_nodes = false;
  // The list is incomplete because the snapshots do not fit.
  bool is_truncated = false;
  // Results of list_snapshot_ids().
  std::vector<std::vector<TransactionId>> snapshots;
};

// Returns nullopt if the session is changing its list. `process_number` is below MaxBackends.
std::optional<SessionSnapshots> read_session_snapshots(int process_number);

// Adds a snapshot that is being sent to the nodes to this session's list. It stays listed even if
// PostgreSQL releases it, until the next call, the next wait for the client or the end of the
// transaction.
void ensure_snapshot_is_registered(const std::vector<TransactionId>& snapshot_ids);

// Asks the session to renew its list. It may be unable to do so at this moment.
void request_snapshot_registration(int process_number);

// Called by the dispatcher before the floor passes the unlisted snapshots of a stopped process.
void abandon_unlisted_snapshots(int process_number);
// Returns whether abandon_unlisted_snapshots() was called for the current transaction.
bool may_have_lost_snapshot();

// The next four functions are stages of PostgreSQL's hooks, and report errors with ereport.

// Publishes all snapshots that PostgreSQL holds in this process.
void register_held_snapshots();
// Publishes the held snapshots and calls `run`, which executes a statement. While the statement
// computes, the session cannot safely list its snapshots in a signal handler, but this lets the
// handler confirm that the published list is still complete.
void run_with_statement_snapshot(absl::FunctionRef<void()> run);
// Returns whether the caller is nested in such a call.
bool is_statement_running();
// Called when a transaction has ended.
void unregister_transaction_snapshots();

// Called from _PG_init.
void initialize_snapshot_registry();

}  // namespace mpp

// The stages of a transaction's and a subtransaction's end.

#include <utility>

#include "coordinator/access/distinct_counts.h"
#include "coordinator/catalog/logical_decoding.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/ddl/utility_statement.h"
#include "coordinator/derived_catalog/worker_requests.h"
#include "coordinator/failover/read_confirmation.h"
#include "coordinator/failover/replay_wait.h"
#include "coordinator/failover/result_gate.h"
#include "coordinator/hooks/hooks.h"
#include "coordinator/query/planning/late_renames.h"
#include "coordinator/server_guards/commit_order.h"
#include "coordinator/session_state/transaction_local.h"
#include "coordinator/write/foreign_commits.h"
#include "postgres/error_boundary.h"
#include "postgres/origin_progress.h"

namespace mpp {
namespace {

using Step = void (*)();

template <auto kFunction>
void call_step() {
  call_cpp(kFunction);
}

void begin_commit_phase() { track_commit_phase(true); }

// All that can fail a commit, other than a cancel. These steps precede the commits of foreign
// servers.
constexpr Step kVoteSteps[] = {
    // May write distributed tables.
    finish_ddl_transaction,
    begin_commit_phase,
    await_confirmation_before_commit,
    call_step<store_distinct_counts>,
    call_step<log_undecodable_changes>,
    call_step<prepare_commit>,
};

// These follow the commits of foreign servers.
constexpr Step kDecisionSteps[] = {
    order_heap_commit,
    // Defers cancels, so it is the last.
    call_step<prepare_commit_decision>,
};

template <auto kFunction>
void run_at_any_end(bool /*is_committed*/) {
  kFunction();
}

void record_confirmed_commit(bool is_committed) {
  if (is_committed) note_confirmed_commit();
}

// None may fail. State that only needs a reset is a TransactionLocal instead.
constexpr void (*kEndSteps[])(bool is_committed) = {
    record_confirmed_commit,
    // The write buffers end their requests before the nodes learn the outcome.
    run_at_any_end<TransactionLocals::reset_all>,
    end_transaction,
    run_at_any_end<unregister_transaction_snapshots>,
    run_at_any_end<reset_replay_wait>,
    run_at_any_end<reset_late_renames>,
    signal_transaction_end,
};

// Whether the current transaction has begun kVoteSteps.
bool are_votes_collected = false;

void collect_commit_votes() {
  if (std::exchange(are_votes_collected, true)) return;
  for (const Step step : kVoteSteps) step();
}

void process_transaction_event(XactEvent event) {
  if (event == XACT_EVENT_PRE_COMMIT) {
    collect_commit_votes();
    for (const Step step : kDecisionSteps) step();
    return;
  }
  are_votes_collected = false;
  if (event == XACT_EVENT_PRE_PREPARE) finish_ddl_transaction();
  track_commit_phase(false);
  if (event == XACT_EVENT_PRE_PREPARE) return call_cpp(refuse_prepare_transaction);
  if (event == XACT_EVENT_PARALLEL_PRE_COMMIT) return;
  for (const auto step : kEndSteps) step(event == XACT_EVENT_COMMIT);
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  run_without_origin_progress([&] { process_transaction_event(event); });
}

void observe_subtransaction(SubXactEvent event, SubTransactionId subtransaction_id,
                            SubTransactionId /*parent_id*/, void* /*argument*/) {
  if (event == SUBXACT_EVENT_ABORT_SUB) TransactionLocals::abort_subtransaction(subtransaction_id);
  call_cpp([&] { handle_subtransaction_event(event, subtransaction_id); });
}

}  // namespace

void vote_before_foreign_commits() {
  precede_foreign_commits(
      [](XactEvent, void*) { run_without_origin_progress(collect_commit_votes); });
}

void install_transaction_hooks() {
  RegisterXactCallback(handle_transaction_event, nullptr);
  RegisterSubXactCallback(observe_subtransaction, nullptr);
}

}  // namespace mpp

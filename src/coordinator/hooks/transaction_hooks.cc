// The stages of a transaction's and a subtransaction's end.

#include <utility>

#include "coordinator/access/distinct_counts.h"
#include "coordinator/access/index/index_checks.h"
#include "coordinator/access/key_order/updated_keys.h"
#include "coordinator/catalog/logical_decoding.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/ddl/unlogged_tables.h"
#include "coordinator/ddl/utility_statement.h"
#include "coordinator/derived_catalog/worker_requests.h"
#include "coordinator/failover/read_confirmation.h"
#include "coordinator/failover/replay_wait.h"
#include "coordinator/failover/result_gate.h"
#include "coordinator/hooks/hooks.h"
#include "coordinator/query/changes/time_travel.h"
#include "coordinator/query/planning/late_renames.h"
#include "coordinator/time_travel/partition_reads.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/error_boundary.h"
#include "postgres/origin_progress.h"

namespace mpp {
namespace {

// Whether the current transaction has passed collect_commit_votes().
bool are_votes_collected = false;

// All that can fail a commit, other than a cancel.
void collect_commit_votes() {
  if (std::exchange(are_votes_collected, true)) return;
  finish_ddl_transaction();
  track_commit_phase(true);
  await_confirmation_before_commit();
  call_cpp([] {
    store_distinct_counts();
    log_undecodable_changes();
    prepare_commit();
  });
}

void process_transaction_event(XactEvent event) {
  if (event == XACT_EVENT_PRE_COMMIT) {
    collect_commit_votes();
    return call_cpp(prepare_commit_decision);
  }
  are_votes_collected = false;
  if (event == XACT_EVENT_PRE_PREPARE) finish_ddl_transaction();
  track_commit_phase(false);
  switch (event) {
    case XACT_EVENT_PRE_PREPARE:
      return call_cpp(refuse_prepare_transaction);
    case XACT_EVENT_PARALLEL_PRE_COMMIT:
      return;
    default:
      if (event == XACT_EVENT_COMMIT) note_confirmed_commit();
      discard_transaction_writes();
      discard_postponed_tables();
      discard_updated_keys(TopSubTransactionId);
      discard_index_checks(TopSubTransactionId);
      discard_distinct_counts();
      end_transaction(event == XACT_EVENT_COMMIT);
      unregister_transaction_snapshots();
      reset_replay_wait();
      reset_time_travel();
      reset_late_renames();
      reset_partition_reads();
      signal_transaction_end(event == XACT_EVENT_COMMIT);
  }
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  run_without_origin_progress([&] { process_transaction_event(event); });
}

void observe_subtransaction(SubXactEvent event, SubTransactionId subtransaction_id,
                            SubTransactionId /*parent_id*/, void* /*argument*/) {
  if (event == SUBXACT_EVENT_ABORT_SUB) {
    discard_subtransaction_writes(subtransaction_id);
    discard_updated_keys(subtransaction_id);
    discard_index_checks(subtransaction_id);
    discard_distinct_counts();
  }
  call_cpp([&] { handle_subtransaction_event(event, subtransaction_id); });
}

}  // namespace

void handle_early_pre_commit(XactEvent /*event*/, void* /*argument*/) {
  run_without_origin_progress(collect_commit_votes);
}

void install_transaction_hooks() {
  RegisterXactCallback(handle_transaction_event, nullptr);
  RegisterSubXactCallback(observe_subtransaction, nullptr);
}

}  // namespace mpp

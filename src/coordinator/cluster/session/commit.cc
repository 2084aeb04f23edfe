// Two-phase commit of the current transaction.

#include "common/fault_point.h"
#include "coordinator/cluster/session/commit_position.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/session/transaction_state.h"
#include "coordinator/cluster/shared/cluster_file.h"
#include "coordinator/cluster/shared/commit_pause.h"
#include "coordinator/cluster/shared/outcome_queue.h"
#include "coordinator/cluster/shared/shard_locks.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/standby.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlog.h"
#include "commands/tablecmds.h"
#include "replication/logicalworker.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "utils/guc.h"
#include "utils/resowner.h"
}

namespace mpp {
namespace {

// The commit record is the decision. PostgreSQL flushes it only if it is forced to, and waits for a
// synchronous standby only if the transaction has another record and synchronous_commit says so.
void require_durable_commit_record() {
  if (XactLastRecEnd == InvalidXLogRecPtr) insert_empty_wal_record();
  call_postgres([] {
    ForceSyncCommit();
    if (synchronous_commit < SYNCHRONOUS_COMMIT_REMOTE_FLUSH) {
      set_config_option("synchronous_commit", "on", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_LOCAL,
                        true, 0, false);
    }
  });
}

void run_phase_one() {
  // PostgreSQL runs these after this callback, which is too late for their writes.
  if (MyXactFlags & XACT_FLAGS_ACCESSEDTEMPNAMESPACE) call_postgres(PreCommit_on_commit_actions);
  send_final_writes();
  transaction_state.has_voted = true;
  if (transaction_state.participants.empty()) return flush_writes();

  // A node stores the gxid with its vote. If a crash then lost the gxid from the WAL, the node
  // would conclude that the coordinator has an old disk.
  make_gxid_durable(transaction_state.logged_gxid);
  hit_fault_point("commit_before_prepare");
  VoteCollector votes(transaction_state.written_shards);
  transaction_state.participants = votes.list_voters();
  votes.request_votes(transaction_state.context);
  // A node votes even if an earlier write of the transaction has failed, so the session must check
  // the replies to those writes before it commits.
  flush_writes();
  votes.await_votes();
  hit_fault_point("commit_after_votes");
  exclude_commit_pause();
  log_vote_numbers(transaction_state.participants);
  require_durable_commit_record();
  hit_fault_point("commit_before_decision");
}

// Sends the outcome to the participants. PostgreSQL turns an error in this callback into a PANIC,
// so failures are ignored. The resolver later settles the transaction on any node that missed it.
void run_phase_two(Gxid gxid, std::vector<NodeIndex> participants, bool is_committed) noexcept {
  if (participants.empty()) return;
  try {
    hit_fault_point(is_committed ? "commit_after_decision" : "abort_before_settle");
    if (is_committed) {
      std::erase_if(participants, [&](NodeIndex node_index) {
        return queue_commit_outcome(node_index, gxid, XactLastCommitEnd);
      });
    }
    try_notify_nodes(participants, SettleTransactions{{{gxid, is_committed}},
                                                      is_committed ? XactLastCommitEnd : 0});
    hit_fault_point("commit_after_settle");
  } catch (const std::exception&) {
    // The error is ignored, because the protocol already recovers from a lost message.
  }
}

bool is_in_commit_callback = false;
bool has_committed_temporary_schema = false;

// A commit whose position the nodes have yet to store.
struct UnstoredCommit {
  uint64_t position = 0;
  std::vector<NodeIndex> participants;
};

std::optional<UnstoredCommit> unstored_commit;

// The commit is already visible, so its locks would protect nothing during a wait for lost nodes.
void store_commit_after_lock_release(ResourceReleasePhase phase, bool /*is_commit*/,
                                     bool /*is_top_level*/, void* /*argument*/) {
  if (phase != RESOURCE_RELEASE_AFTER_LOCKS || !unstored_commit) return;
  // An owner that is being released accepts no wait event set.
  ResourceOwner owner = std::exchange(CurrentResourceOwner, nullptr);
  is_in_commit_callback = true;
  store_commit_position(unstored_commit->position, unstored_commit->participants);
  is_in_commit_callback = false;
  unstored_commit.reset();
  CurrentResourceOwner = owner;
}

// If the postmaster dies, a wait in a commit callback exits the process. PostgreSQL's exit
// handlers would then try to abort the committed transaction, which is a PANIC, and would release
// its locks although the standby may lack the commit. The exit handler ends the process before
// those run.
void install_exit_handler() {
  before_shmem_exit(
      [](int, Datum) {
        if (is_in_commit_callback) _exit(2);
      },
      0);
}

void install_commit_callbacks() {
  static bool is_installed = false;
  if (!std::exchange(is_installed, true)) {
    RegisterResourceReleaseCallback(store_commit_after_lock_release, nullptr);
    install_exit_handler();
  }
  // The commit of the temporary schema has added another handler that aborts. The newest runs
  // first.
  static bool is_reinstalled = false;
  if (has_committed_temporary_schema && !std::exchange(is_reinstalled, true))
    install_exit_handler();
}

}  // namespace

void require_durable_commit() { transaction_state.needs_durable_commit = true; }

void set_write_callbacks(void (*flush)(), void (*send_final)()) {
  flush_writes = flush;
  send_final_writes = send_final;
}

void refuse_prepare_transaction() {
  flush_writes();
  if (transaction_state.participants.empty()) {
    require_commit_quorum();
    transaction_state.is_preparing = true;
    return begin_commit_replication();
  }
  throw Error(sqlstate::kFeatureNotSupported,
              "cannot PREPARE a transaction that has changed or locked rows of distributed tables",
              {},
              IsLogicalWorker() ? "Set two_phase = false for the subscription."
                                : "Use COMMIT, which is atomic across all nodes.");
}

void prepare_commit() {
  call_postgres(install_commit_callbacks);
  run_phase_one();
  if (transaction_state.needs_durable_commit) require_durable_commit_record();
  if (!is_commit_synchronous()) return;
  require_commit_quorum();
  transaction_state.is_synchronous = true;
}

void prepare_commit_decision() {
  if (transaction_state.is_synchronous) begin_commit_replication();
}

void prepare_two_phase_decision() {
  if (synchronous_commit < SYNCHRONOUS_COMMIT_REMOTE_FLUSH) return;
  require_commit_quorum();
  transaction_state.is_synchronous = true;
  begin_commit_replication();
}

void end_transaction(bool is_committed) noexcept {
  is_in_commit_callback = is_committed;
  if (is_committed && OidIsValid(MyProc->tempNamespaceId)) has_committed_temporary_schema = true;
  TransactionState finished = std::exchange(transaction_state, {});
  const bool is_replicated = finish_commit_replication(is_committed);
  if (is_replicated) run_phase_two(finished.context.gxid, finished.participants, is_committed);
  release_shard_locks();
  if (is_committed && finished.is_synchronous) {
    unstored_commit = {XactLastCommitEnd, std::move(finished.participants)};
  } else if (finished.is_preparing) {
    // PostgreSQL keeps only the start of that record.
    store_commit_position(ProcLastRecPtr + 1, {});
  }
  is_in_commit_callback = false;
}

}  // namespace mpp

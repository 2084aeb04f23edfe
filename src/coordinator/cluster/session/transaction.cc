#include "coordinator/cluster/session/transaction.h"

#include <algorithm>

#include "common/fault_point.h"
#include "common/serialization.h"
#include "coordinator/cluster/session/commit_position.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/session/transaction_wait.h"
#include "coordinator/cluster/session/vote_collector.h"
#include "coordinator/cluster/shared/cluster_file.h"
#include "coordinator/cluster/shared/commit_pause.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/outcome_queue.h"
#include "coordinator/cluster/shared/shard_locks.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/cluster/shared/standby.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/parallel.h"
#include "access/xact.h"
#include "access/xlog.h"
#include "commands/tablecmds.h"
#include "replication/logicalworker.h"
#include "storage/ipc.h"
#include "storage/proc.h"
#include "utils/guc.h"
#include "utils/resowner.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

struct TransactionState {
  // Without snapshot, command id and subtransaction id. The gxid is set by the first write.
  TransactionContext context;
  LoggedGxid logged_gxid;
  WrittenShards written_shards;
  // See check_written_leaders_in_new_map().
  ReplicaId checked_map_version = 0;
  // The leaders of those shards and, once the votes are requested, their followers.
  std::vector<NodeIndex> participants;
  SubTransactionId last_started_subtransaction_id = TopSubTransactionId;
  // An upper bound of the ids of the subtransactions whose writes have not been rolled back.
  SubTransactionId last_written_subtransaction_id = InvalidSubTransactionId;
  bool has_used_shared_table = false;
  bool has_voted = false;
  bool needs_durable_commit = false;
  // Whether the transaction ends with a record that is flushed, also on a required standby.
  bool is_synchronous = false;
  bool is_preparing = false;
  // Of a parallel worker.
  bool has_leader_writes = false;
};

TransactionState state;
void (*flush_writes)() = [] {};
void (*send_final_writes)() = [] {};

void check_transaction_is_supported() {
  if (IsolationIsSerializable() && state.has_used_shared_table) {
    throw Error(sqlstate::kFeatureNotSupported,
                "isolation level SERIALIZABLE is not supported for distributed tables", {},
                "Use REPEATABLE READ, with SELECT ... FOR UPDATE or LOCK TABLE where needed.");
  }
  // A worker knows neither the leader's buffered writes nor its rolled-back subtransactions.
  if (IsParallelWorker() && !state.has_leader_writes &&
      TransactionIdIsValid(GetTopTransactionIdIfAny())) {
    throw Error(
        sqlstate::kFeatureNotSupported,
        "a parallel worker cannot read distributed tables after its transaction has written", {},
        "Mark the function that reads them PARALLEL RESTRICTED.");
  }
}

TransactionContext make_context(Snapshot snapshot, CommandId command_id,
                                SubTransactionId subtransaction_id) {
  if (snapshot->snapshot_type != SNAPSHOT_MVCC) {
    throw_error(sqlstate::kFeatureNotSupported,
                "distributed tables cannot be read with a snapshot of type {}",
                static_cast<int>(snapshot->snapshot_type));
  }
  // Such a snapshot lists its running transactions in another form, and may outlive a promotion.
  if (snapshot->takenDuringRecovery) {
    throw Error(sqlstate::kFeatureNotSupported,
                "distributed tables cannot be used in a transaction that began on a standby "
                "coordinator",
                {}, "Connect to the coordinator, for example with target_session_attrs=primary.");
  }
  if (const uint64_t position = get_shared_state().early_visible_commit_position; position != 0) {
    require_replicated(position);
  }
  const std::vector<TransactionId> snapshot_ids = list_snapshot_ids(snapshot);
  ensure_snapshot_is_registered(snapshot_ids);
  TransactionContext context = state.context;
  context.command_id = command_id;
  context.subtransaction_id = subtransaction_id;
  context.snapshot = widen_snapshot_ids(snapshot_ids);
  return context;
}

void prepare_write() {
  check_transaction_is_supported();
  if (state.has_voted) {
    throw Error(sqlstate::kFeatureNotSupported,
                "distributed tables cannot be changed after the nodes have voted on the commit");
  }
  if (state.context.gxid != kInvalidGxid) return;
  state.logged_gxid = assign_unique_gxid();
  state.context.gxid = state.logged_gxid.gxid;
  hit_fault_point("write_after_gxid");
}

ShardRoute make_route(ShardId shard_id, ReplicaLocation leader) {
  return {{shard_id, leader.replica_id}, leader.node_index};
}

// If the leader is down and a follower is up, waits for the map in which a follower has taken over.
WrittenShard lock_current_leader(ShardId shard_id) {
  acquire_shard_lock(ShardLockKind::kWrite, shard_id);
  const auto is_up = [](const ReplicaLocation& replica) { return is_node_up(replica.node_index); };
  for (FailoverWait wait;; FailoverWait::wait_for_next_poll()) {
    const std::shared_ptr<const ShardMap> map = get_shard_map();
    const Shard* shard = map->find_shard(shard_id);
    if (shard == nullptr) {
      throw Error(
          sqlstate::kSerializationFailure,
          fmt::format("could not serialize access due to a concurrent split of shard {}", shard_id),
          {}, "Retry the transaction.");
    }
    if (is_up(shard->replicas.front()) || std::ranges::none_of(shard->get_followers(), is_up) ||
        wait.has_timed_out()) {
      return {shard->replicas.front(), shard->leader_epoch};
    }
  }
}

void add_participant(NodeIndex node_index) {
  std::vector<uint64_t>& incarnations = state.context.incarnations;
  if (node_index < incarnations.size() && incarnations[node_index] != 0) return;
  wait_for_node(node_index);
  // A single element would apply to each node that receives a query.
  incarnations.resize(std::max<size_t>({incarnations.size(), node_index + 1U, 2}));
  state.participants.push_back(node_index);
  incarnations[node_index] = get_node_status(node_index).incarnation;
}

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
  state.has_voted = true;
  if (state.participants.empty()) return flush_writes();

  // A node stores the gxid with its vote. If a crash then lost the gxid from the WAL, the node
  // would conclude that the coordinator has an old disk.
  make_gxid_durable(state.logged_gxid);
  hit_fault_point("commit_before_prepare");
  VoteCollector votes(state.written_shards);
  state.participants = votes.list_voters();
  votes.request_votes(state.context);
  // A node votes even if an earlier write of the transaction has failed, so the session must check
  // the replies to those writes before it commits.
  flush_writes();
  votes.await_votes();
  hit_fault_point("commit_after_votes");
  exclude_commit_pause();
  log_vote_numbers(state.participants);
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

// Subtransactions are numbered in the order of their start, so those from `first_id` on are the one
// that ends and its descendants. The ranges travel with every later request and with the vote.
void roll_back_subtransactions(SubTransactionId first_id) {
  if (state.last_written_subtransaction_id < first_id) return;
  std::vector<SubtransactionRange>& ranges = state.context.aborted_subtransactions;
  while (!ranges.empty() && ranges.back().last + 1 >= first_id) {
    first_id = std::min(first_id, ranges.back().first);
    ranges.pop_back();
  }
  ranges.push_back({first_id, state.last_started_subtransaction_id});
  state.last_written_subtransaction_id = first_id - 1;
  try_notify_nodes(state.participants, RollbackSubtransactions{state.context});
  note_subtransaction_rollback(state.context.gxid, ranges.back());
}

std::optional<DistributedSnapshot> past_snapshot;

struct ExportedWrites {
  TransactionContext context;
  std::vector<std::pair<ShardId, WrittenShard>> written_shards;
};

}  // namespace

void handle_subtransaction_event(SubXactEvent event, SubTransactionId subtransaction_id) {
  state.last_started_subtransaction_id =
      std::max(state.last_started_subtransaction_id, subtransaction_id);
  if (event == SUBXACT_EVENT_ABORT_SUB) {
    roll_back_subtransactions(subtransaction_id);
  }
  if (event == SUBXACT_EVENT_ABORT_SUB || event == SUBXACT_EVENT_COMMIT_SUB) {
    note_subtransaction_end();
  }
}

std::optional<ReplicaLocation> find_written_leader(ShardId shard_id) {
  const auto entry = state.written_shards.find(shard_id);
  if (entry == state.written_shards.end()) return std::nullopt;
  check_leader_epoch(shard_id, entry->second, *get_shard_map());
  return entry->second.leader;
}

void check_written_leaders(const ShardMap& map) { check_leader_epochs(state.written_shards, map); }

void check_written_leaders_in_new_map() {
  if (state.written_shards.empty()) return;
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  if (map->version == state.checked_map_version) return;
  check_written_leaders(*map);
  state.checked_map_version = map->version;
}

ShardRoute lock_shard_leader(ShardId shard_id) {
  const std::optional<ReplicaLocation> leader = find_written_leader(shard_id);
  return make_route(shard_id, leader ? *leader : lock_current_leader(shard_id).leader);
}

ShardRoute register_written_shard(ShardId shard_id) {
  if (const auto leader = find_written_leader(shard_id)) return make_route(shard_id, *leader);
  prepare_write();
  const WrittenShard shard = lock_current_leader(shard_id);
  add_participant(shard.leader.node_index);
  state.written_shards.emplace(shard_id, shard);
  return make_route(shard_id, shard.leader);
}

void note_shared_table_use() { state.has_used_shared_table = true; }

void set_past_snapshot(std::optional<DistributedSnapshot> snapshot) noexcept {
  past_snapshot = std::move(snapshot);
}

bool is_reading_past() noexcept { return past_snapshot.has_value(); }

TransactionContext make_read_context(Snapshot snapshot) {
  TransactionContext context = make_current_read_context(snapshot);
  if (past_snapshot) context.snapshot = *past_snapshot;
  return context;
}

TransactionContext make_current_read_context(Snapshot snapshot) {
  check_transaction_is_supported();
  flush_writes();
  return make_context(snapshot, snapshot->curcid, GetCurrentSubTransactionId());
}

std::string export_transaction_writes() {
  flush_writes();
  return serialize(
      ExportedWrites{state.context, {state.written_shards.begin(), state.written_shards.end()}});
}

// The worker has no participants, so its end settles nothing.
void adopt_leader_writes(std::string_view exported_writes) {
  auto writes = deserialize<ExportedWrites>(exported_writes);
  state.context = std::move(writes.context);
  state.written_shards.insert(writes.written_shards.begin(), writes.written_shards.end());
  state.has_leader_writes = true;
}

TransactionContext make_write_context(CommandId command_id, SubTransactionId subtransaction_id) {
  if (past_snapshot)
    throw Error(sqlstate::kFeatureNotSupported, "cannot write while mpp.read_as_of is set");
  prepare_write();
  note_subtransaction_write(state.context.gxid);
  state.last_written_subtransaction_id =
      std::max(state.last_written_subtransaction_id, subtransaction_id);
  Snapshot snapshot = call_postgres(
      [] { return ActiveSnapshotSet() ? GetActiveSnapshot() : GetTransactionSnapshot(); });
  return make_context(snapshot, command_id, subtransaction_id);
}

bool wait_for_transaction(Gxid gxid, NodeIndex node_index, bool is_conditional) {
  if (gxid == state.context.gxid) {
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

void require_durable_commit() { state.needs_durable_commit = true; }

void set_write_callbacks(void (*flush)(), void (*send_final)()) {
  flush_writes = flush;
  send_final_writes = send_final;
}

void refuse_prepare_transaction() {
  flush_writes();
  if (state.participants.empty()) {
    require_commit_quorum();
    state.is_preparing = true;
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
  if (state.needs_durable_commit) require_durable_commit_record();
  if (!is_commit_synchronous()) return;
  require_commit_quorum();
  state.is_synchronous = true;
}

void prepare_commit_decision() {
  if (state.is_synchronous) begin_commit_replication();
}

void prepare_two_phase_decision() {
  if (synchronous_commit < SYNCHRONOUS_COMMIT_REMOTE_FLUSH) return;
  require_commit_quorum();
  state.is_synchronous = true;
  begin_commit_replication();
}

void end_transaction(bool is_committed) noexcept {
  is_in_commit_callback = is_committed;
  if (is_committed && OidIsValid(MyProc->tempNamespaceId)) has_committed_temporary_schema = true;
  TransactionState finished = std::exchange(state, {});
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

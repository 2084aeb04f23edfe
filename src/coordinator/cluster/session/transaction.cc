#include "coordinator/cluster/session/transaction.h"

#include <algorithm>

#include "common/fault_point.h"
#include "coordinator/cluster/session/node_client.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/session/transaction_state.h"
#include "coordinator/cluster/session/transaction_wait.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shard_locks.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/cluster/shared/standby.h"
#include "coordinator/session_state/transaction_local.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/parallel.h"
#include "utils/snapmgr.h"
}

namespace mpp {
namespace {

void check_transaction_is_supported() {
  if (IsolationIsSerializable() && transaction_state.has_used_shared_table) {
    throw Error(sqlstate::kFeatureNotSupported,
                "isolation level SERIALIZABLE is not supported for distributed tables", {},
                "Use REPEATABLE READ, with SELECT ... FOR UPDATE or LOCK TABLE where needed.");
  }
  // A worker knows neither the leader's buffered writes nor its rolled-back subtransactions.
  if (IsParallelWorker() && TransactionIdIsValid(GetTopTransactionIdIfAny())) {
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
  TransactionContext context = transaction_state.context;
  context.command_id = command_id;
  context.subtransaction_id = subtransaction_id;
  context.snapshot = widen_snapshot_ids(snapshot_ids);
  return context;
}

void prepare_write() {
  check_transaction_is_supported();
  if (transaction_state.has_voted) {
    throw Error(sqlstate::kFeatureNotSupported,
                "distributed tables cannot be changed after the nodes have voted on the commit");
  }
  if (transaction_state.context.gxid != kInvalidGxid) return;
  transaction_state.logged_gxid = assign_unique_gxid();
  transaction_state.context.gxid = transaction_state.logged_gxid.gxid;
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
  std::vector<uint64_t>& incarnations = transaction_state.context.incarnations;
  if (node_index < incarnations.size() && incarnations[node_index] != 0) return;
  wait_for_node(node_index);
  // A single element would apply to each node that receives a query.
  incarnations.resize(std::max<size_t>({incarnations.size(), node_index + 1U, 2}));
  transaction_state.participants.push_back(node_index);
  incarnations[node_index] = get_node_status(node_index).incarnation;
}

// Subtransactions are numbered in the order of their start, so those from `first_id` on are the one
// that ends and its descendants. The ranges travel with every later request and with the vote.
void roll_back_subtransactions(SubTransactionId first_id) {
  if (transaction_state.last_written_subtransaction_id < first_id) return;
  std::vector<SubtransactionRange>& ranges = transaction_state.context.aborted_subtransactions;
  while (!ranges.empty() && ranges.back().last + 1 >= first_id) {
    first_id = std::min(first_id, ranges.back().first);
    ranges.pop_back();
  }
  ranges.push_back({first_id, transaction_state.last_started_subtransaction_id});
  transaction_state.last_written_subtransaction_id = first_id - 1;
  try_notify_nodes(transaction_state.participants,
                   RollbackSubtransactions{transaction_state.context});
  note_subtransaction_rollback(transaction_state.context.gxid, ranges.back());
}

TransactionLocal<std::optional<DistributedSnapshot>> past_snapshot;

}  // namespace

void handle_subtransaction_event(SubXactEvent event, SubTransactionId subtransaction_id) {
  transaction_state.last_started_subtransaction_id =
      std::max(transaction_state.last_started_subtransaction_id, subtransaction_id);
  if (event == SUBXACT_EVENT_ABORT_SUB) {
    roll_back_subtransactions(subtransaction_id);
  }
  if (event == SUBXACT_EVENT_ABORT_SUB || event == SUBXACT_EVENT_COMMIT_SUB) {
    note_subtransaction_end();
  }
}

std::optional<ReplicaLocation> find_written_leader(ShardId shard_id) {
  const auto entry = transaction_state.written_shards.find(shard_id);
  if (entry == transaction_state.written_shards.end()) return std::nullopt;
  check_leader_epoch(shard_id, entry->second, *get_shard_map());
  return entry->second.leader;
}

void check_written_leaders(const ShardMap& map) {
  check_leader_epochs(transaction_state.written_shards, map);
}

void check_written_leaders_in_new_map() {
  if (transaction_state.written_shards.empty()) return;
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  if (map->version == transaction_state.checked_map_version) return;
  check_written_leaders(*map);
  transaction_state.checked_map_version = map->version;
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
  transaction_state.written_shards.emplace(shard_id, shard);
  return make_route(shard_id, shard.leader);
}

void note_shared_table_use() { transaction_state.has_used_shared_table = true; }

void set_past_snapshot(std::optional<DistributedSnapshot> snapshot) noexcept {
  *past_snapshot = std::move(snapshot);
}

bool is_reading_past() noexcept { return past_snapshot->has_value(); }

TransactionContext make_read_context(Snapshot snapshot) {
  TransactionContext context = make_current_read_context(snapshot);
  if (const std::optional<DistributedSnapshot>& past = *past_snapshot) context.snapshot = *past;
  return context;
}

TransactionContext make_current_read_context(Snapshot snapshot) {
  check_transaction_is_supported();
  flush_writes();
  return make_context(snapshot, snapshot->curcid, GetCurrentSubTransactionId());
}

TransactionContext make_write_context(CommandId command_id, SubTransactionId subtransaction_id) {
  if (is_reading_past())
    throw Error(sqlstate::kFeatureNotSupported, "cannot write while mpp.read_as_of is set");
  prepare_write();
  note_subtransaction_write(transaction_state.context.gxid);
  transaction_state.last_written_subtransaction_id =
      std::max(transaction_state.last_written_subtransaction_id, subtransaction_id);
  Snapshot snapshot = call_postgres(
      [] { return ActiveSnapshotSet() ? GetActiveSnapshot() : GetTransactionSnapshot(); });
  return make_context(snapshot, command_id, subtransaction_id);
}

}  // namespace mpp

#include "coordinator/cluster/dispatcher/resolver.h"

#include <algorithm>

#include "common/fault_point.h"
#include "common/log.h"
#include "coordinator/cluster/shared/commit_pause.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/standby.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"
#include "postgres/superuser.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "catalog/pg_authid_d.h"
#include "storage/lmgr.h"
}

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kRoundInterval{500};
// A replaced row version stays on disk for about four rounds, so rounds are shorter during bulk
// changes, until those rounds have passed.
constexpr std::chrono::milliseconds kBulkRoundInterval{150};
constexpr std::chrono::seconds kBulkPeriod{2};
// A node whose disk hangs still sends heartbeats. It is disconnected if it cannot flush within this
// multiple of mpp.peer_timeout, so that the commits which wait for its vote fail.
constexpr int kFlushTimeoutFactor = 6;
// A removed replica keeps the status of at most this many transactions, because its node may never
// return.
constexpr Gxid kMaxRemovedReplicaHold = 100'000'000;

}  // namespace

Resolver::Resolver(NodeSupervisor& supervisor, std::chrono::milliseconds peer_timeout)
    : supervisor_(supervisor),
      flush_timeout_(kFlushTimeoutFactor * peer_timeout),
      nodes_(kMaxNodeCount) {}

std::chrono::milliseconds Resolver::run_due_work(std::span<const NodeMessage> messages) {
  const auto now = std::chrono::steady_clock::now();
  const bool is_round_due = now >= next_round_time_;
  if (is_round_due) {
    hit_fault_point("resolver_before_round");
    const bool is_bulk = now - get_shared_state().last_bulk_request_time.load() < kBulkPeriod;
    round_interval_ = is_bulk ? kBulkRoundInterval : kRoundInterval;
    next_round_time_ = now + round_interval_;
    advance_oldest_unsettled_gxid();
    call_postgres([] { StartTransactionCommand(); });
    // The dispatcher must not wait for a session, such as one that rewrites this catalog.
    if (call_postgres([] { return ConditionalLockRelationOid(AuthIdRelationId, AccessShareLock); }))
      superuser_password_ = read_superuser_password();
    call_postgres([] { CommitTransactionCommand(); });
    if (auto live = publisher_.collect_live_snapshots()) live_snapshots_ = std::move(*live);
  }
  for (const NodeMessage& message : messages) handle_message(message);
  for (NodeIndex index = 0, count = get_node_count(); index < count; ++index)
    synchronize_node(index, is_round_due);
  return std::chrono::ceil<std::chrono::milliseconds>(next_round_time_ - now);
}

void Resolver::synchronize_node(NodeIndex node_index, bool is_round_due) {
  Node& node = nodes_[node_index];
  const uint32_t generation = get_node_status(node_index).get_generation();
  if (!get_node_status(node_index).is_reachable(generation)) return;
  const bool is_new_connection = node.request_generation != generation;
  if (!is_new_connection && !is_round_due) return;
  if (!is_new_connection && node.request_id != 0) {
    node.unanswered_time += round_interval_;
    raise_atomic(get_node_status(node_index).flush_latency, node.unanswered_time);
    if (node.unanswered_time > flush_timeout_) {
      supervisor_.disconnect(
          {node_index, generation},
          fmt::format("its engine did not flush its disk within {} ms", flush_timeout_.count()));
    }
    return;
  }
  if (is_new_connection) get_node_status(node_index).flush_latency = std::chrono::milliseconds();
  node.unanswered_time = {};
  node.request_time = std::chrono::steady_clock::now();
  node.request_id = supervisor_.allocate_request_id();
  node.request_generation = generation;
  node.request_floor_gxid = live_snapshots_.floor.get_xmin();
  SynchronizeNode request{supervisor_.get_epoch_position(node_index), live_snapshots_};
  if (is_new_connection || node.superuser_password != superuser_password_) {
    request.superuser_password = node.superuser_password = superuser_password_;
  }
  supervisor_.send({node_index, generation}, {node.request_id, std::move(request)});
}

void Resolver::handle_message(const NodeMessage& message) {
  Node& node = nodes_[message.node_index];
  if (const auto* request = std::get_if<RequestOutcomes>(&message.control.body)) {
    std::vector<UndecidedTransaction> undecided;
    for (const Gxid gxid : request->gxids) undecided.push_back({gxid, 1});
    return settle_transactions(message.node_index, undecided);
  }
  if (node.request_id == 0 || message.control.request_id != node.request_id) return;
  node.request_id = 0;
  const auto elapsed = std::chrono::steady_clock::now() - node.request_time;
  get_node_status(message.node_index).flush_latency =
      std::min(std::chrono::ceil<std::chrono::milliseconds>(elapsed),
               node.unanswered_time + round_interval_);
  if (const auto* error = std::get_if<ErrorInfo>(&message.control.body)) {
    write_log(fmt::format("could not synchronize data node \"{}\": {}",
                          get_data_nodes()[message.node_index].name, error->message));
  } else if (const auto* report = std::get_if<SynchronizeNodeReply>(&message.control.body)) {
    node.oldest_unsettled_gxid = node.request_floor_gxid;
    for (const UndecidedTransaction& transaction : report->undecided_transactions) {
      node.oldest_unsettled_gxid = std::min(node.oldest_unsettled_gxid, transaction.gxid);
    }
    settle_transactions(message.node_index, report->undecided_transactions);
  }
}

void Resolver::settle_transactions(NodeIndex node_index,
                                   std::span<const UndecidedTransaction> undecided) {
  SettleTransactions settlement;
  for (const auto& [gxid, prepared_at] : undecided) {
    const Outcome outcome = find_outcome(gxid);
    if (outcome == Outcome::kUnknown && prepared_at != 0) {
      write_log(
          fmt::format("transaction {} stays prepared on data node \"{}\": pg_xact has no "
                      "status for it",
                      gxid, get_data_nodes()[node_index].name));
    } else if (outcome != Outcome::kRunning) {
      settlement.outcomes.push_back({gxid, outcome == Outcome::kCommitted});
    }
  }
  // A commit that was visible has been flushed, but the standby may lack it: the server may have
  // restarted, or the session may have been terminated.
  if (std::ranges::any_of(settlement.outcomes, &TransactionOutcome::is_committed) &&
      !try_replicate_in_dispatcher(GetFlushRecPtr(nullptr))) {
    std::erase_if(settlement.outcomes, [](const TransactionOutcome& outcome) {
      return outcome.is_committed && !is_commit_known_replicated(outcome.gxid);
    });
  }
  if (settlement.outcomes.empty()) return;
  hit_fault_point("resolver_before_settle");
  supervisor_.send({node_index, get_node_status(node_index).get_generation()},
                   {.body = std::move(settlement)});
}

// Raises the id below which pg_xact may be truncated. The vote numbers of the nodes' reports are
// logged first. Otherwise a disk that was copied while a transaction was prepared could pass the
// handshake after that transaction's status has been removed.
void Resolver::advance_oldest_unsettled_gxid() {
  call_postgres([] { StartTransactionCommand(); });
  const bool is_paused = !exclude_commit_pause(true);
  if (!is_paused) log_all_vote_numbers();
  call_postgres([] { CommitTransactionCommand(); });
  if (is_paused) return;
  // A stale replica needs no outcome, because a copy replaces what it has prepared. A current one
  // may have to recover its shard, which matters while only one replica is listed.
  const std::shared_ptr<const ShardMap> map = get_shard_map();
  const Gxid floor_gxid = live_snapshots_.floor.get_xmin();
  const Gxid min_held_gxid = floor_gxid - std::min(floor_gxid, kMaxRemovedReplicaHold);
  Gxid oldest_gxid = UINT64_MAX;
  const auto include_replicas = [&](const Shard& shard) {
    for (const ReplicaLocation replica : shard.replicas) {
      oldest_gxid = std::min(oldest_gxid, nodes_[replica.node_index].oldest_unsettled_gxid);
    }
    for (const RemovedReplica& removed : shard.removed_replicas) {
      if (!removed.is_current() || shard.replicas.size() > 1) continue;
      oldest_gxid = std::min(
          oldest_gxid,
          std::max(min_held_gxid, nodes_[removed.location.node_index].oldest_unsettled_gxid));
    }
  };
  include_replicas(map->replicated_shard);
  std::ranges::for_each(map->shards, include_replicas);
  raise_atomic(get_shared_state().oldest_unsettled_gxid, oldest_gxid);
}

}  // namespace mpp

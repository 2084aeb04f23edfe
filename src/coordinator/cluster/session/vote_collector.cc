#include "coordinator/cluster/session/vote_collector.h"

#include <algorithm>

#include "coordinator/cluster/session/dispatcher_link.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/cluster/shared/shard_locks.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"
#include "storage/replica_refusal.h"

extern "C" {
#include "storage/latch.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

// A new map wakes no session, so a waiting session reads the map at this interval.
constexpr std::chrono::milliseconds kMapPollInterval{50};
// Marking a replica as stale takes only one flush of the coordinator.
constexpr std::chrono::milliseconds kStaleMarkPollInterval{5};

// Returns whether the follower is unreachable, lacks its replica, or cannot use its own files. For
// any other cause, such as a full disk or the leader's damaged file, the replica is as good as the
// leader's, and its removal would leave all earlier commits with one copy fewer.
bool is_follower_lost(const ErrorInfo& cause) {
  return cause.hint != kFailedSourceHint && (cause.sqlstate == sqlstate::kConnectionFailure ||
                                             is_replica_refusal(cause) || is_damage_error(cause));
}

}  // namespace

bool FailoverWait::has_timed_out() {
  const auto now = std::chrono::steady_clock::now();
  if (!deadline_) deadline_ = now + get_failover_delay() + 3 * get_peer_timeout();
  return now > *deadline_;
}

void FailoverWait::wait_for_next_poll() {
  call_postgres([] {
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kMapPollInterval.count(),
              PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
  });
}

void check_leader_epoch(ShardId shard_id, const WrittenShard& written, const ShardMap& map) {
  const Shard* shard = map.find_shard(shard_id);
  if (shard != nullptr && shard->leader_epoch == written.leader_epoch) return;
  throw Error(sqlstate::kSerializationFailure,
              fmt::format("the leader of shard {} has changed during the transaction", shard_id),
              "The transaction's writes and row locks were lost with the former leader.",
              "Retry the transaction.");
}

void check_leader_epochs(const WrittenShards& shards, const ShardMap& map) {
  for (const auto& [shard_id, written] : shards) check_leader_epoch(shard_id, written, map);
}

VoteCollector::VoteCollector(const WrittenShards& shards) : shards_(shards) {
  for (const auto& [shard_id, written] : shards_) {
    acquire_shard_lock(ShardLockKind::kCommit, shard_id);
  }
  std::shared_ptr<const ShardMap> map = get_shard_map();
  for (; !are_followers_reachable(*map); map = get_shard_map()) FailoverWait::wait_for_next_poll();
  removal_wait_ = {};
  changes_.set_shard_count(map->shards.size());
  for (const auto& [shard_id, written] : shards_) {
    const Shard& shard = *map->find_shard(shard_id);
    const std::span<const ReplicaLocation> followers = shard.get_followers();
    voters_[shard.get_leader_node()].request.led_shards.push_back(
        {shard.get_leader_replica(), shard.leader_epoch, {followers.begin(), followers.end()}});
    for (const ReplicaLocation& follower : followers) {
      voters_[follower.node_index].request.followed_shards.push_back(
          {{shard_id, follower.replica_id}, shard.get_leader_node()});
    }
  }
}

bool VoteCollector::are_followers_reachable(const ShardMap& map) {
  check_leader_epochs(shards_, map);
  bool are_reachable = true;
  for (const auto& [shard_id, written] : shards_) {
    for (const ReplicaLocation& follower : map.find_shard(shard_id)->get_followers()) {
      if (is_node_up(follower.node_index)) continue;
      // No removal is requested, because the follower can still vote if it returns in time.
      if (removal_wait_.has_timed_out()) throw make_node_error(follower.node_index);
      are_reachable = false;
    }
  }
  return are_reachable;
}

std::vector<NodeIndex> VoteCollector::list_voters() const {
  std::vector<NodeIndex> node_indexes;
  for (const auto& [node_index, voter] : voters_) node_indexes.push_back(node_index);
  return node_indexes;
}

void VoteCollector::request_votes(const TransactionContext& transaction) {
  changes_.find_streams(transaction.gxid);
  for (auto& [node_index, voter] : voters_) {
    voter.request.transaction = transaction;
    changes_.request_changes(voter.request, shards_.size());
    voter.generation = get_node_status(node_index).get_generation();
    if (voter.request.led_shards.empty() && !is_node_up(node_index)) {
      voter.error = make_node_error(node_index).get_info();
    } else {
      voter.reply.emplace(node_index, voter.request);
    }
  }
  send_queued_requests();
}

void VoteCollector::receive_replies() {
  for (auto& [node_index, voter] : voters_) {
    if (!voter.reply || !voter.reply->is_ready()) continue;
    try {
      auto vote = voter.reply->await<PrepareTransactionReply>();
      voter.failed_replicas = std::move(vote.failed_replicas);
      changes_.add_changes(voter.request, vote.changes);
    } catch (const PostgresError&) {
      throw;
    } catch (const Error& error) {
      if (!voter.request.led_shards.empty()) throw;
      voter.error = error.get_info();
    }
    voter.reply.reset();
  }
}

// Returns whether the replica has voted yes. If its vote has failed, requests its removal from the
// map. voters_ has every listed replica, because the commit locks prevent the addition of one.
bool VoteCollector::has_voted(ShardId shard_id, ReplicaLocation replica) {
  const Voter& voter = voters_.at(replica.node_index);
  if (voter.reply) return false;
  const auto failure =
      std::ranges::find(voter.failed_replicas, shard_id, &ReplicaFailure::shard_id);
  if (!voter.error && failure == voter.failed_replicas.end()) return true;
  request_removal(shard_id, replica, voter.error ? *voter.error : failure->error);
  return false;
}

void VoteCollector::await_votes() {
  for (auto poll_interval = kMapPollInterval;; wait_for_messages(poll_interval)) {
    receive_replies();
    const std::shared_ptr<const ShardMap> map = get_shard_map();
    check_leader_epochs(shards_, *map);
    // The failure of a leader also makes its followers fail. Their removal is therefore requested
    // only after all leaders have voted, so that a commit that must abort anyway removes no
    // replica.
    if (!std::ranges::all_of(shards_, [&](const auto& entry) {
          return has_voted(entry.first, entry.second.leader);
        })) {
      continue;
    }
    bool have_all_voted = true;
    for (const auto& [shard_id, written] : shards_) {
      for (const ReplicaLocation& follower : map->find_shard(shard_id)->get_followers()) {
        if (has_voted(shard_id, follower)) continue;
        have_all_voted = false;
        check_leader_connection(written.leader.node_index);
      }
    }
    if (!have_all_voted) continue;
    if (are_removed_replicas_stale(*map)) return changes_.append_entries();
    poll_interval = kStaleMarkPollInterval;
  }
}

bool VoteCollector::are_removed_replicas_stale(const ShardMap& map) {
  bool are_stale = true;
  for (const auto& [shard_id, written] : shards_) {
    const RemovedReplica* removed = map.find_shard(shard_id)->find_current_removed_replica();
    if (removed == nullptr) continue;
    check_leader_connection(written.leader.node_index);
    if (removal_wait_.has_timed_out()) {
      throw_error(sqlstate::kConnectionFailure,
                  "timed out while marking the removed replica of shard {} as stale", shard_id);
    }
    request_replica_removal(shard_id, removed->location);
    are_stale = false;
  }
  if (!are_stale) request_controller_step();
  return are_stale;
}

// A leader that has restarted since its vote may have lost the write sets that it had queued, and
// does not answer the followers that wait for them.
void VoteCollector::check_leader_connection(NodeIndex node_index) {
  Voter& voter = voters_.at(node_index);
  if (get_node_status(node_index).is_reachable(voter.generation)) return;
  const auto now = std::chrono::steady_clock::now();
  if (!voter.disconnect_time) voter.disconnect_time = now;
  if (now > *voter.disconnect_time + get_peer_timeout()) throw make_node_error(node_index);
}

void VoteCollector::request_removal(ShardId shard_id, ReplicaLocation follower,
                                    const ErrorInfo& cause) {
  // If the leader's connection was lost too, the follower is probably not the cause. Aborting the
  // transaction is then cheaper than removing a healthy replica and copying it again.
  const NodeIndex leader_node = shards_.at(shard_id).leader.node_index;
  if (!is_follower_lost(cause) ||
      !get_node_status(leader_node).is_reachable(voters_.at(leader_node).generation) ||
      removal_wait_.has_timed_out()) {
    throw Error(cause);
  }
  request_replica_removal(shard_id, follower);
}

}  // namespace mpp

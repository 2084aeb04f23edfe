#pragma once

// The sessions of the simulation, which lock and update rows, collect votes and commit.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "engine/replication/write_set.h"
#include "engine/simulation/test_model.h"
#include "engine/store/row_locker.h"

namespace mpp::simulation {

class SimulatedTransactions : protected SimulationModel {
 protected:
  using SimulationModel::SimulationModel;

  void end_session(SessionPointer session, bool is_committed, bool notifies_nodes = true) {
    if (std::exchange(session->has_ended, true)) return;
    std::erase(sessions_, session);
    for (const auto& lock : session->locks) session->coordinator.shared_locks.extract(lock);
    if (is_committed) {
      session->coordinator.log_vote_numbers();
      committed_[session->context.gxid] = session->applied_changes;
    }
    for (NodeIndex index = 0; notifies_nodes && index < kSimulatedNodeCount; ++index) {
      send_outcome(index, session->context.gxid);
    }
  }

  void time_out_session() {
    if (!sessions_.empty()) end_session(sessions_.front(), false);
  }

  static bool try_lock_shard(Session& session, SimulatedCoordinator::ShardLock lock) {
    if (session.locks.contains(lock)) return true;
    if (session.coordinator.exclusive_locks.contains(lock)) return false;
    session.locks.insert(lock);
    session.coordinator.shared_locks.insert(lock);
    return true;
  }

  static bool has_lost_a_leader(const Session& session) {
    return std::ranges::any_of(session.written_shards, [&](const auto& written) {
      const Shard* shard = session.coordinator.map.find_shard(written.first);
      return shard == nullptr || shard->leader_epoch != written.second.leader_epoch;
    });
  }

  // Returns an action that runs `request` on a node. An error aborts the session.
  Action bind_to_session(const SessionPointer& session, Action request) {
    return [=, this] {
      try {
        request();
      } catch (const Error& error) {
        // Only a restart may fail the request of a transaction that could still commit.
        if (!session->has_ended && !session->coordinator.is_superseded &&
            !has_lost_a_leader(*session)) {
          ASSERT_THAT(error.what(), testing::HasSubstr("lost in a restart"));
        }
        end_session(session, false);
      }
    };
  }

  void send_request(const SessionPointer& session, NodeIndex node_index, Action request) {
    session->is_waiting = true;
    network_.send(session->coordinator.bind_to_connection(
        node_index, bind_to_session(session, std::move(request))));
  }

  void begin_session() {
    Session& session = *sessions_.emplace_back(std::make_shared<Session>(get_primary()));
    session.context = {.gxid = next_gxid_++, .subtransaction_id = 1};
    session.context.incarnations.resize(kSimulatedNodeCount);
    session.context.snapshot = take_snapshot();
    for (size_t count = 1 + draw(4); count > 0; --count) {
      session.remaining_changes.push_back(
          {static_cast<int64_t>(draw(kAccountCount)), static_cast<int64_t>(draw(199)) - 99});
    }
  }

  void advance_session() {
    if (sessions_.size() < 3) begin_session();
    const SessionPointer session = sessions_[draw(sessions_.size())];
    if (session->is_committing) return try_decide(session);
    if (session->is_waiting) return;
    if (session->remaining_changes.empty()) return request_votes(session);
    const Shard& current = session->coordinator.map.get_shard_for_hash(
        hash_account_id(session->remaining_changes.back().id));
    if (!try_lock_shard(*session, {ShardLockKind::kWrite, current.id})) return;
    const Shard shard = session->written_shards.try_emplace(current.id, current).first->second;
    const NodeIndex node_index = shard.get_leader_node();
    if (!session->coordinator.get_connection(node_index).is_up) return end_session(session, false);
    uint64_t& incarnation = session->context.incarnations[node_index];
    if (incarnation == 0) incarnation = get_store(node_index).get_participant().get_incarnation();
    ++session->context.command_id;
    ++session->context.subtransaction_id;
    send_request(session, node_index, [=, this] { lock_row(session, shard); });
  }

  // A READ COMMITTED update on the session's first snapshot, which is often many versions old.
  void lock_row(const SessionPointer& session, const Shard& shard) {
    session->is_waiting = false;
    const NodeIndex node_index = shard.get_leader_node();
    const auto table = capture(shard.id, shard.replicas.front(), session->context);
    if (!table || session->has_ended) return;
    const Account change = session->remaining_changes.back();
    std::vector<RowId> row_ids;
    for (const auto& [account, row_id] : scan_accounts(*table)) {
      if (account.id == change.id) row_ids.push_back(row_id);
    }
    // After its own update of a newer version, the session also sees the snapshot's version.
    ASSERT_FALSE(row_ids.empty());
    const RowVersionsReply reply =
        acquire_row_locks(get_store(node_index), {session->context,
                                                  shard.get_leader_replica(),
                                                  schema_,
                                                  {std::ranges::max(row_ids)},
                                                  {RowLockMode::kNoKeyExclusive, true}});
    const RowResult result = reply.results.at(0);
    if (result.status == RowStatus::kBlocked) {
      if (draw(8) == 0) return end_session(session, false);
      return send_outcome(node_index, result.gxid);
    }
    const int64_t balance = get_integer(decode_batch(reply.rows).columns[1], 0);
    if (!has_lost_a_leader(*session) && !session->coordinator.is_superseded) {
      ASSERT_EQ(result.status, RowStatus::kOk);
      ASSERT_THAT(get_expected_accounts(shard, take_snapshot(), session->applied_changes),
                  testing::Contains(Account{change.id, balance}));
    }
    write_row(session, node_index,
              {session->context,
               shard.get_leader_replica(),
               schema_,
               {result.row_id},
               {},
               encode_accounts({{change.id, balance + change.balance}}),
               {result.origin}});
  }

  void write_row(const SessionPointer& session, NodeIndex node_index, const WriteRows& request) {
    const auto apply = [=, this] {
      return RowWriter(get_process(node_index).environment).write_rows(request);
    };
    const uint32_t subtransaction_id = request.transaction.subtransaction_id;
    if (draw(5) == 0) {
      // A cancelled statement: its write arrives at any time, even after the vote.
      session->context.aborted_subtransactions.push_back({subtransaction_id, subtransaction_id});
      session->remaining_changes.pop_back();
      return network_.send([=] {
        try {
          apply();
        } catch (const Error&) {
          // Nobody waits for the reply.
        }
      });
    }
    send_request(session, node_index, [=] {
      const WriteRowsReply reply = apply();
      if (!has_lost_a_leader(*session) && !session->coordinator.is_superseded) {
        ASSERT_FALSE(reply.duplicate_key);
        ASSERT_EQ(reply.blocking_gxid, kInvalidGxid);
      }
      session->applied_changes.push_back(session->remaining_changes.back());
      session->remaining_changes.pop_back();
      session->is_waiting = false;
    });
  }

  void request_votes(const SessionPointer& session) {
    if (has_lost_a_leader(*session)) return end_session(session, false);
    std::map<NodeIndex, PrepareTransaction> requests;
    for (const auto& [shard_id, written] : session->written_shards) {
      if (!try_lock_shard(*session, {ShardLockKind::kCommit, shard_id})) return;
      const Shard& shard = *session->coordinator.map.find_shard(shard_id);
      const std::span<const ReplicaLocation> followers = shard.get_followers();
      requests[shard.get_leader_node()].led_shards.push_back(
          {shard.get_leader_replica(), shard.leader_epoch, {followers.begin(), followers.end()}});
      for (const ReplicaLocation& follower : followers) {
        requests[follower.node_index].followed_shards.push_back(
            {{shard_id, follower.replica_id}, shard.get_leader_node()});
      }
    }
    session->is_committing = true;
    for (auto& entry : requests) {
      entry.second.transaction = session->context;
      send_request(session, entry.first,
                   [=, this] { prepare(session, entry.first, entry.second); });
    }
  }

  void prepare(const SessionPointer& session, NodeIndex node_index,
               const PrepareTransaction& request) {
    NodeProcess& process = get_process(node_index);
    const Gxid gxid = request.transaction.gxid;
    for (const LedShardWrites& writes : collect_led_writes(process.store, request)) {
      ShardWriteSet write_set = encode_write_set(gxid, writes, process.exporter);
      for (const ReplicaLocation follower : writes.shard.followers) {
        write_set.replica.replica_id = follower.replica_id;
        network_.send([=, this] { receive_write_set(follower.node_index, write_set); });
        if (draw(100) > 0) continue;
        // The follower loses its connection to the leader, and gives up on the write set.
        network_.send([=, this] {
          get_process(follower.node_index)
              .commits[gxid]
              .tracker.fail_missing_write_sets(node_index, {});
          try_vote(follower.node_index, gxid);
        });
      }
    }
    process.commits[gxid].tracker.expect_write_sets(request.followed_shards);
    process.commits[gxid].vote = [=, this, connection_id = process.connection_id](
                                     const std::vector<ReplicaFailure>& failures) {
      if (get_process(node_index).connection_id != connection_id) return;
      bind_to_session(session, [&] {
        get_store(node_index).prepare(request.transaction, 1);
        session->coordinator.reply_after_flush(node_index,
                                               [=] { session->votes[node_index] = failures; });
      })();
    };
    try_vote(node_index, gxid);
  }

  void receive_write_set(NodeIndex node_index, const ShardWriteSet& write_set) {
    NodeProcess& process = get_process(node_index);
    WriteSetTracker& tracker = process.commits[write_set.gxid].tracker;
    if (process.connection_id == 0 || !tracker.begin_write_set(write_set.replica)) return;
    try {
      apply_write_set(process.store, process.builder, write_set,
                      std::bind_front(&NodeProcess::import_segment, &process));
      tracker.finish_write_set(write_set.replica, std::nullopt);
    } catch (const Error& error) {
      tracker.finish_write_set(write_set.replica, error.get_info());
    }
    try_vote(node_index, write_set.gxid);
  }

  void try_vote(NodeIndex node_index, Gxid gxid) {
    NodeProcess::Commit& commit = get_process(node_index).commits[gxid];
    const auto failures = commit.tracker.get_result();
    if (commit.vote && failures) std::exchange(commit.vote, nullptr)(*failures);
  }

  void try_decide(const SessionPointer& session) {
    if (has_lost_a_leader(*session)) return end_session(session, false);
    SimulatedCoordinator& coordinator = session->coordinator;
    for (const auto& [shard_id, written] : session->written_shards) {
      for (const ReplicaLocation replica : coordinator.map.find_shard(shard_id)->replicas) {
        const auto vote = session->votes.find(replica.node_index);
        if (vote == session->votes.end()) return;
        if (std::ranges::count(vote->second, shard_id, &ReplicaFailure::shard_id) > 0) {
          return coordinator.get_controller().report_missing_vote(shard_id, replica);
        }
      }
    }
    for (const auto& [shard_id, written] : session->written_shards) {
      const auto* removed = coordinator.map.find_shard(shard_id)->find_current_removed_replica();
      if (removed == nullptr) continue;
      timestamp_snapshots_.push_back(take_snapshot());
      coordinator.get_controller().try_mark_stale(shard_id, removed->location,
                                                  std::ssize(timestamp_snapshots_));
      return coordinator.run_controller();
    }
    if (!coordinator.is_superseded) end_session(session, true);
  }

  // Element n is the snapshot at the timestamp n + 1.
  std::vector<DistributedSnapshot> timestamp_snapshots_;
};

}  // namespace mpp::simulation

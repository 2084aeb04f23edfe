#pragma once

// A seeded, single-threaded simulation of commit, replication and cleanup. Model sessions and the
// production ShardController drive the production stores, row locks, write sets, copies, splits and
// merges through delayed, reordered, repeated and lost messages, crashes, old and empty disks, and
// promotions after which the old coordinator goes on. Every read is compared with the model's
// history.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "engine/replication/segment_adoption.h"
#include "engine/replication/write_set.h"
#include "engine/simulation/test_coordinator.h"
#include "engine/store/row_locker.h"

namespace mpp::simulation {

inline constexpr int64_t kAccountCount = 16;
inline constexpr StorageId kStorageId = 1;
inline constexpr Gxid kFirstGxid = (Gxid{1} << 32) - 100;

struct Session {
  SimulatedCoordinator& coordinator;
  TransactionContext context;
  // The balance changes that remain to be made, and the ones that count if the session commits.
  std::vector<Account> remaining_changes;
  std::vector<Account> applied_changes;
  std::set<SimulatedCoordinator::ShardLock> locks;
  // As they were at the first write.
  std::map<ShardId, Shard> written_shards;
  std::map<NodeIndex, std::vector<ReplicaFailure>> votes;
  bool is_waiting = false;
  bool is_committing = false;
  bool has_ended = false;
};

struct Reader {
  DistributedSnapshot snapshot;
  // Read after the snapshot was taken.
  ShardMap map;
  bool is_registered;
};

inline uint64_t hash_account_id(int64_t id) {
  uint64_t hash = 0;
  hash_keys({{make_constant_vector(TypeId::kInt64, id, 1)}}, {&hash, 1});
  return hash;
}

// Returns the layout of an upgraded cluster, whose shards the controller splits and copies.
inline ClusterLayout make_unsplit_layout() {
  ClusterLayout layout{.map = make_initial_shard_map(kSimulatedNodeCount, 1)};
  for (const Shard& shard : layout.map.shards) {
    layout.targets.push_back({shard.get_leader_node()});
    layout.bucket_ranges.push_back(shard.buckets);
  }
  return layout;
}

class Simulation {
 public:
  explicit Simulation(uint64_t seed) : cluster_{SimulatedNetwork(seed)} {
    schema_.distribution_columns = {1};
    cluster_.layout =
        seed % 4 == 0 ? make_unsplit_layout()
                      : make_initial_layout(std::vector<AllocationNode>(kSimulatedNodeCount), 2);
    cluster_.send_outcome = std::bind_front(&Simulation::send_outcome, this);
    committed_[kFirstGxid - 1] = {};
    for (NodeIndex index = 0; index < kSimulatedNodeCount; ++index) create_node(index);
    coordinators_.emplace_back(cluster_);
  }

  void run_step() {
    const auto node_index = static_cast<NodeIndex>(draw(kSimulatedNodeCount));
    SimulatedNode& node = cluster_.nodes[node_index];
    const size_t choice = draw(1000);
    if (choice < 450) return static_cast<void>(network_.deliver_message());
    if (choice < 660) return advance_session();
    if (choice < 800) return node.flush();
    if (choice < 810) return node.disk.apply_changes(node.get_store().take_changes());
    if (choice < 880) return read_shard();
    if (choice < 895) return change_readers();
    if (choice < 910) return publish_snapshots(node_index);
    if (choice < 925) return node.get_store().clean_up();
    if (choice < 935) return start_merges(node_index, draw(4) == 0);
    if (choice < 942) return adopt_segment();
    if (choice < 960) return static_cast<void>(node.install_merge());
    if (choice < 980) return run_controllers(node_index);
    if (choice < 991) return get_primary().connect_node(node_index);
    if (choice < 995) return network_.resume_stalled_messages();
    if (choice < 999) return time_out_session();
    inject_fault(node_index);
  }

  // Without further faults everything is settled and replicated, and only the current rows remain.
  void check_convergence() {
    network_.is_reliable = true;
    network_.resume_stalled_messages();
    readers_.clear();
    while (!sessions_.empty()) end_session(sessions_.front(), false, false);
    for (int round = 0, balanced_round_count = 0; balanced_round_count < 8; ++round) {
      ASSERT_LT(round, 2000);
      for (NodeIndex index = 0; index < kSimulatedNodeCount; ++index) run_maintenance(index);
      const bool is_balanced =
          get_primary().get_controller().make_summary().unbalanced_shard_count == 0;
      balanced_round_count = is_balanced ? balanced_round_count + 1 : 0;
    }
    for (NodeIndex index = 0; index < kSimulatedNodeCount; ++index) check_final_state(index);
    for (const Shard& shard : get_primary().map.shards) EXPECT_EQ(shard.replicas.size(), 2);
  }

  [[nodiscard]] size_t get_commit_count() const { return committed_.size(); }
  [[nodiscard]] size_t get_map_change_count() const { return cluster_.layout.map.version - 1; }

 protected:
  using SessionPointer = std::shared_ptr<Session>;

  size_t draw(size_t limit) { return network_.draw(limit); }
  NodeProcess& get_process(NodeIndex index) { return *cluster_.nodes[index].process; }
  NodeStore& get_store(NodeIndex index) { return get_process(index).store; }
  SimulatedCoordinator& get_primary() { return coordinators_.back(); }

  void create_node(NodeIndex index) {
    restart_node(index);
    const TransactionContext context{.gxid = kFirstGxid - 1};
    get_store(index).install_replica({kReplicatedShardId, kInitialReplicaId}, {});
    for (const Shard& shard : cluster_.layout.map.shards) {
      if (shard.find_replica(index) == nullptr) continue;
      get_store(index).install_replica(shard.get_leader_replica(), {});
      RowWriter(get_process(index).environment)
          .write_rows({context,
                       shard.get_leader_replica(),
                       schema_,
                       {},
                       {},
                       encode_accounts(get_expected_accounts(shard, {}))});
    }
    get_store(index).prepare(context, 1);
    cluster_.nodes[index].flush();
    cluster_.vote_numbers[index] = get_store(index).get_participant().get_vote_number();
  }

  // The model.

  [[nodiscard]] DistributedSnapshot take_snapshot() const {
    DistributedSnapshot snapshot{.xmax = next_gxid_};
    for (const SessionPointer& session : sessions_) {
      if (!session->coordinator.is_superseded)
        snapshot.running_gxids.push_back(session->context.gxid);
    }
    return snapshot;
  }

  [[nodiscard]] std::vector<Account> get_expected_accounts(
      const Shard& shard, const DistributedSnapshot& snapshot,
      const std::vector<Account>& own_changes = {}) const {
    std::vector<int64_t> balances(kAccountCount);
    for (const auto& [gxid, changes] : committed_) {
      if (!snapshot.is_finished(gxid)) continue;
      for (const Account& change : changes) balances[change.id] += change.balance;
    }
    for (const Account& change : own_changes) balances[change.id] += change.balance;
    std::vector<Account> accounts;
    for (int64_t id = 0; id < kAccountCount; ++id) {
      if (shard.buckets.contains(get_bucket(hash_account_id(id))))
        accounts.push_back({id, balances[id]});
    }
    return accounts;
  }

  // Faults.

  void inject_fault(NodeIndex node_index) {
    SimulatedNode& node = cluster_.nodes[node_index];
    const size_t choice = draw(10);
    if (choice < 4) return restart_node(node_index);
    if (choice < 6 && has_disk_swaps_) return swap_disks(node_index);
    if (choice < 8) {
      get_primary().is_superseded = true;
      coordinators_.emplace_back(cluster_);
      return;
    }
    // The node's only valid disk must not be overwritten.
    get_primary().notice_disconnect(node_index);
    if (get_primary().get_connection(node_index).is_up) node.spare_disk = node.disk;
  }

  void restart_node(NodeIndex node_index) {
    SimulatedNode& node = cluster_.nodes[node_index];
    node.disk.crash(draw(3));
    node.process = std::make_unique<NodeProcess>(node_index, ++last_incarnation_, node.disk);
    if (coordinators_.empty() || swapped_nodes_.contains(node_index)) return;
    ASSERT_GE(node.get_store().get_participant().get_vote_number(),
              get_primary().get_vote_number(node_index));
  }

  void swap_disks(NodeIndex node_index) {
    std::swap(cluster_.nodes[node_index].disk, cluster_.nodes[node_index].spare_disk);
    swapped_nodes_.insert(node_index);
    restart_node(node_index);
  }

  // Background work.

  void run_controllers(NodeIndex node_index) {
    for (SimulatedCoordinator& coordinator :
         coordinators_ | std::views::reverse | std::views::take(2)) {
      coordinator.notice_disconnect(node_index);
      coordinator.run_controller();
    }
  }

  void send_outcome(NodeIndex node_index, Gxid gxid) {
    if (!take_snapshot().is_finished(gxid)) return;
    const Action settle = get_primary().bind_to_connection(node_index, [=, this] {
      get_store(node_index).settle(gxid, committed_.contains(gxid));
      get_process(node_index).commits.erase(gxid);
    });
    network_.send(settle);
    if (draw(10) == 0) network_.send(settle);
  }

  void publish_snapshots(NodeIndex node_index) {
    SimulatedCoordinator& coordinator = get_primary();
    LiveSnapshots live{.floor = take_snapshot()};
    if (late_reader_ && !network_.is_reliable) live.snapshots.push_back(late_reader_->snapshot);
    for (const Reader& reader : readers_) {
      if (reader.is_registered) live.snapshots.push_back(reader.snapshot);
    }
    for (const SessionPointer& session : sessions_) {
      if (&session->coordinator == &coordinator)
        live.snapshots.push_back(session->context.snapshot);
    }
    network_.send(coordinator.bind_to_connection(node_index, [=, this, &coordinator] {
      get_store(node_index).synchronize(live);
      coordinator.reply_after_flush(
          node_index, [=, this, undecided = get_store(node_index).get_participant().get_entries()] {
            for (const auto& [gxid, entry] : undecided) send_outcome(node_index, gxid);
          });
    }));
  }

  void start_merges(NodeIndex node_index, bool is_forced) {
    MergePolicy policy{.min_input_count = 2};
    if (is_forced) policy.forced_design = get_segment_design(schema_);
    for (const TableId table_id : get_store(node_index).list_table_ids()) {
      cluster_.nodes[node_index].start_merge(table_id, policy);
    }
  }

  // The target is any replica, since a node may have an outdated map.
  void adopt_segment() {
    const Shard& shard = get_primary().map.get_shard_for_hash(hash_account_id(draw(kAccountCount)));
    const Table* source =
        get_store(shard.get_leader_node()).find_table({shard.get_leader_replica(), kStorageId});
    const auto image = source == nullptr ? std::nullopt : source->export_image();
    if (!image || image->segments.empty()) return;
    NodeProcess& target = get_process(draw(kSimulatedNodeCount));
    for (const TableId table_id : target.store.list_table_ids()) {
      if (table_id.replica.shard_id != shard.id) continue;
      try_adopt_segments(target.store, target.builder, table_id,
                         {&image->segments[draw(image->segments.size())].stored, 1});
    }
  }

  void run_maintenance(NodeIndex index) {
    get_primary().connect_node(index);
    if (get_primary().get_connection(index).has_invalid_disk) swap_disks(index);
    run_controllers(index);
    publish_snapshots(index);
    while (network_.deliver_message()) continue;
    get_store(index).clean_up();
    start_merges(index, true);
    while (cluster_.nodes[index].install_merge()) continue;
    cluster_.nodes[index].flush();
  }

  void check_final_state(NodeIndex index) {
    restart_node(index);
    EXPECT_TRUE(get_store(index).get_participant().get_entries().empty());
    size_t replica_count = 0;
    for (const ReplicaRecord& record : get_store(index).list_replicas()) {
      if (is_listed(index, record.replica)) {
        ++replica_count;
      } else {
        get_store(index).drop_replica(record.replica);
      }
    }
    cluster_.nodes[index].flush();
    // The node and coverage records, and each replica's own, table and segment records.
    EXPECT_LE(cluster_.nodes[index].disk.get_records().size(), 2 + 3 * replica_count);
    for (const Shard& shard : get_primary().map.shards) {
      const ReplicaLocation* location = shard.find_replica(index);
      if (location == nullptr) continue;
      const auto table = capture(shard.id, *location, {.snapshot = take_snapshot()});
      ASSERT_TRUE(table);
      const std::vector<Account> accounts = get_expected_accounts(shard, take_snapshot());
      EXPECT_EQ(list_accounts(*table), accounts);
      if (accounts.empty()) continue;
      ASSERT_EQ(table->list_segments().size(), 1);
      EXPECT_EQ(table->list_segments()[0].segment->get_row_count(), accounts.size());
    }
  }

  // Reads.

  bool is_listed(NodeIndex node_index, ShardReplica replica) {
    const Shard* shard = get_primary().map.find_shard(replica.shard_id);
    return shard != nullptr &&
           std::ranges::count(shard->replicas, ReplicaLocation{node_index, replica.replica_id}) > 0;
  }

  // Returns null if the node has to ask for outcomes first.
  std::shared_ptr<const TableSnapshot> capture(ShardId shard_id, ReplicaLocation location,
                                               const TransactionContext& context) {
    NodeStore& store = get_store(location.node_index);
    const TableRead read{kStorageId, {{shard_id, location.replica_id}}};
    const std::set<Gxid> gxids = store.find_unknown_outcomes(context, {&read, 1});
    for (const Gxid gxid : gxids) send_outcome(location.node_index, gxid);
    return gxids.empty() ? store.capture_table(context, read) : nullptr;
  }

  void change_readers() {
    if (readers_.size() < 4)
      return readers_.push_back({take_snapshot(), get_primary().map, draw(4) > 0});
    // The first reader lives longest. A registration that comes late must not restore coverage.
    const size_t index = draw(20) == 0 ? 0 : 1 + draw(readers_.size() - 1);
    if (!readers_[index].is_registered) late_reader_ = readers_[index];
    readers_.erase(readers_.begin() + index);
  }

  void read_shard() {
    const size_t choice = draw(readers_.size() + 2);
    Reader reader = choice < readers_.size() ? readers_[choice]
                                             : Reader{take_snapshot(), get_primary().map, true};
    if (choice == readers_.size() && late_reader_) reader = *late_reader_;
    if (draw(2) == 0) reader.map = get_primary().map;
    const Shard& shard = reader.map.get_shard_for_hash(hash_account_id(draw(kAccountCount)));
    const ReplicaLocation location = shard.replicas[draw(shard.replicas.size())];
    if (get_process(location.node_index).connection_id == 0) return;
    try {
      const auto table = capture(shard.id, location, {.snapshot = reader.snapshot});
      if (!table) return;
      const std::vector<Account> accounts = list_accounts(*table);
      ASSERT_EQ(accounts, get_expected_accounts(shard, reader.snapshot));
      if (table->content_id == 0) return;
      ASSERT_EQ(contents_.try_emplace(table->content_id, accounts).first->second, accounts);
    } catch (const Error& error) {
      if (is_replica_refusal(error.get_info())) {
        ASSERT_FALSE(is_listed(location.node_index, {shard.id, location.replica_id}));
        return;
      }
      ASSERT_EQ(error.get_info().sqlstate, sqlstate::kSnapshotTooOld);
      ASSERT_FALSE(reader.is_registered);
    }
  }

  // Transactions.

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
      apply_write_set(process.store, write_set,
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

  SimulatedCluster cluster_;
  SimulatedNetwork& network_ = cluster_.network;
  TableSchema schema_ = make_account_schema(kStorageId);
  // The last is the primary.
  std::list<SimulatedCoordinator> coordinators_;
  uint64_t last_incarnation_ = 0;
  bool has_disk_swaps_ = true;
  std::set<NodeIndex> swapped_nodes_;

  Gxid next_gxid_ = kFirstGxid;
  std::vector<SessionPointer> sessions_;
  std::map<Gxid, std::vector<Account>> committed_;
  // Element n is the snapshot at the timestamp n + 1.
  std::vector<DistributedSnapshot> timestamp_snapshots_;
  std::vector<Reader> readers_;
  std::optional<Reader> late_reader_;
  std::map<uint64_t, std::vector<Account>> contents_;
};

// The seeds are divided into parts, which CTest runs in parallel.
inline constexpr uint64_t kPartCount = 10;

// The environment variable MPP_SIMULATION_SEED_COUNT sets the number of seeds of each part.
inline uint64_t get_seed_count() {
  const char* setting = std::getenv("MPP_SIMULATION_SEED_COUNT");
  return setting == nullptr ? 10 : std::stoull(setting);
}

}  // namespace mpp::simulation

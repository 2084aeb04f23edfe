// A seeded, single-threaded simulation of commit and cleanup. A model coordinator drives the
// production NodeStore, RowWriter, row locks and merges through delayed, reordered, repeated and
// lost messages and through crashes. Every read is compared with the model's history.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <list>
#include <random>
#include <set>

#include "engine/store/row_locker.h"
#include "engine/store/row_writer.h"
#include "engine/store/test_support.h"
#include "storage/table/compaction.h"

namespace mpp {
namespace {

constexpr NodeIndex kNodeCount = 2;
constexpr int64_t kAccountCount = 16;
const TableRead kTableRead{1, {kTestReplica}};
constexpr Gxid kFirstGxid = (Gxid{1} << 32) - 100;

using Action = std::function<void()>;

// What a crash of a data node destroys.
struct NodeProcess : SingleThreadedStore {
  using SingleThreadedStore::SingleThreadedStore;

  std::vector<Action> replies_after_flush;
  std::list<std::pair<MergePlan, MergedSegment>> merges;
};

struct Node {
  LossyDurableStore disk;
  std::unique_ptr<NodeProcess> process;
  uint64_t highest_reported_vote_number = 0;
};

struct Session {
  TransactionContext context;
  // The balance changes that remain to be made, and the ones that count if the session commits.
  std::vector<Account> remaining_changes;
  std::vector<Account> applied_changes;
  std::set<NodeIndex> missing_votes;
  bool is_waiting = false;
  bool has_ended = false;
};

struct Reader {
  DistributedSnapshot snapshot;
  bool is_registered;
};

class Simulation {
 public:
  explicit Simulation(uint64_t seed) : random_(seed) {
    for (NodeIndex index = 0; index < kNodeCount; ++index) {
      restart_node(index);
      get_store(index).install_replica(kTestReplica, {});
      std::vector<Account> accounts;
      for (int64_t id = index; id < kAccountCount; id += kNodeCount) accounts.push_back({id, 0});
      const TransactionContext context{.gxid = kFirstGxid - 1};
      RowWriter(nodes_[index].process->environment)
          .write_rows({context, kTestReplica, schema_, {}, {}, encode_accounts(accounts)});
      get_store(index).prepare(context, 1);
      flush_node(index);
    }
    committed_[kFirstGxid - 1] = {};
  }

  void run_step() {
    const auto node_index = static_cast<NodeIndex>(draw(kNodeCount));
    const size_t choice = draw(1000);
    if (choice < 400) return deliver_message();
    if (choice < 650) return advance_session();
    if (choice < 760) return flush_node(node_index);
    if (choice < 770)
      return nodes_[node_index].disk.apply_changes(get_store(node_index).take_changes());
    if (choice < 860) return read_table(node_index);
    if (choice < 890) return change_readers();
    if (choice < 920) return publish_snapshots(node_index);
    if (choice < 945) return get_store(node_index).clean_up();
    if (choice < 965) return start_merge(node_index, draw(4) == 0);
    if (choice < 985) return install_merge(node_index);
    if (choice < 995) return time_out_session();
    if (choice < 999) return restart_node(node_index);
    while (!sessions_.empty()) end_session(sessions_.front(), false, /*notifies_nodes=*/false);
  }

  // Without further faults everything is settled, and only the current rows remain.
  void check_convergence() {
    is_reliable_ = true;
    readers_.clear();
    while (!sessions_.empty()) end_session(sessions_.front(), false, false);
    for (int round = 0; round < 4; ++round) {
      for (NodeIndex index = 0; index < kNodeCount; ++index) {
        publish_snapshots(index);
        while (!messages_.empty()) deliver_message();
        get_store(index).clean_up();
        start_merge(index, true);
        while (!nodes_[index].process->merges.empty()) install_merge(index);
        flush_node(index);
      }
    }
    for (NodeIndex index = 0; index < kNodeCount; ++index) {
      restart_node(index);
      EXPECT_TRUE(get_store(index).get_participant().get_entries().empty());
      const auto table = capture(index, {.snapshot = take_snapshot()});
      ASSERT_TRUE(table);
      EXPECT_EQ(list_accounts(*table), get_expected_accounts(index, take_snapshot()));
      ASSERT_EQ(table->segments.size(), 1);
      EXPECT_EQ(table->segments[0].segment->get_row_count(), kAccountCount / kNodeCount);
      // The node, coverage, replica, table and segment records.
      EXPECT_LE(nodes_[index].disk.get_records().size(), 5);
    }
  }

  [[nodiscard]] size_t get_commit_count() const { return committed_.size(); }

 private:
  using SessionPointer = std::shared_ptr<Session>;

  size_t draw(size_t limit) { return random_() % limit; }
  NodeStore& get_store(NodeIndex index) { return nodes_[index].process->store; }

  void send(Action delivery) {
    if (is_reliable_ || draw(100) > 0) messages_.push_back(std::move(delivery));
  }

  void deliver_message() {
    if (messages_.empty()) return;
    // The oldest messages are the least likely, so some are very late.
    const size_t index = std::max(draw(messages_.size()), draw(messages_.size()));
    const Action delivery = std::move(messages_[index]);
    messages_.erase(messages_.begin() + index);
    delivery();
  }

  [[nodiscard]] DistributedSnapshot take_snapshot() const {
    DistributedSnapshot snapshot{.xmax = next_gxid_};
    for (const SessionPointer& session : sessions_) {
      snapshot.running_gxids.push_back(session->context.gxid);
    }
    return snapshot;
  }

  [[nodiscard]] std::vector<Account> get_expected_accounts(
      NodeIndex node_index, const DistributedSnapshot& snapshot,
      const std::vector<Account>& own_changes = {}) const {
    std::vector<int64_t> balances(kAccountCount);
    for (const auto& [gxid, changes] : committed_) {
      if (!snapshot.is_finished(gxid)) continue;
      for (const Account& change : changes) balances[change.id] += change.balance;
    }
    for (const Account& change : own_changes) balances[change.id] += change.balance;
    std::vector<Account> accounts;
    for (int64_t id = node_index; id < kAccountCount; id += kNodeCount) {
      accounts.push_back({id, balances[id]});
    }
    return accounts;
  }

  void send_outcome(NodeIndex node_index, Gxid gxid) {
    if (!take_snapshot().is_finished(gxid)) return;
    const Action settle = [=, this] {
      get_store(node_index).settle(gxid, committed_.contains(gxid));
    };
    send(settle);
    if (draw(10) == 0) send(settle);
  }

  // Returns null if the node has to ask for outcomes first.
  std::shared_ptr<const TableSnapshot> capture(NodeIndex index, const TransactionContext& context) {
    const std::set<Gxid> gxids = get_store(index).find_unknown_outcomes(context, {&kTableRead, 1});
    for (const Gxid gxid : gxids) send_outcome(index, gxid);
    return gxids.empty() ? get_store(index).capture_table(context, kTableRead) : nullptr;
  }

  void change_readers() {
    if (readers_.size() < 4) return readers_.push_back({take_snapshot(), draw(4) > 0});
    // The first reader lives longest. A registration that comes late must not restore coverage.
    const size_t index = draw(20) == 0 ? 0 : 1 + draw(readers_.size() - 1);
    if (!readers_[index].is_registered) late_snapshots_ = {readers_[index].snapshot};
    readers_.erase(readers_.begin() + index);
  }

  void read_table(NodeIndex node_index) {
    std::vector<Reader> readers = readers_;
    readers.push_back({take_snapshot(), true});
    for (const DistributedSnapshot& snapshot : late_snapshots_)
      readers.push_back({snapshot, false});
    const Reader& reader = readers[draw(readers.size())];
    try {
      const auto table = capture(node_index, {.snapshot = reader.snapshot});
      if (!table) return;
      const std::vector<Account> accounts = list_accounts(*table);
      ASSERT_EQ(accounts, get_expected_accounts(node_index, reader.snapshot));
      if (table->content_id == 0) return;
      ASSERT_EQ(contents_.try_emplace(table->content_id, accounts).first->second, accounts);
    } catch (const Error& error) {
      ASSERT_EQ(error.get_info().sqlstate, sqlstate::kSnapshotTooOld);
      ASSERT_FALSE(reader.is_registered);
    }
  }

  void publish_snapshots(NodeIndex node_index) {
    LiveSnapshots live{.floor = take_snapshot(), .snapshots = late_snapshots_};
    if (is_reliable_) live.snapshots.clear();
    for (const Reader& reader : readers_) {
      if (reader.is_registered) live.snapshots.push_back(reader.snapshot);
    }
    for (const SessionPointer& session : sessions_)
      live.snapshots.push_back(session->context.snapshot);
    send([=, this] {
      get_store(node_index).synchronize(live);
      std::vector<Gxid> undecided;
      for (const auto& [gxid, entry] : get_store(node_index).get_participant().get_entries()) {
        undecided.push_back(gxid);
      }
      reply_after_flush(node_index, [=, this] {
        for (const Gxid gxid : undecided) send_outcome(node_index, gxid);
      });
    });
  }

  void reply_after_flush(NodeIndex node_index, Action reply) {
    const uint64_t vote_number = get_store(node_index).get_participant().get_vote_number();
    nodes_[node_index].process->replies_after_flush.push_back([=, this] {
      nodes_[node_index].highest_reported_vote_number = vote_number;
      send(reply);
    });
  }

  void flush_node(NodeIndex node_index) {
    Node& node = nodes_[node_index];
    node.disk.apply_changes(node.process->store.take_changes());
    node.disk.flush();
    for (const Action& reply : std::exchange(node.process->replies_after_flush, {})) reply();
  }

  void restart_node(NodeIndex node_index) {
    Node& node = nodes_[node_index];
    node.disk.crash(draw(3));
    node.process = std::make_unique<NodeProcess>(node_index, ++last_incarnation_, node.disk);
    ASSERT_GE(get_store(node_index).get_participant().get_vote_number(),
              node.highest_reported_vote_number);
  }

  void start_merge(NodeIndex node_index, bool is_forced) {
    NodeProcess& process = *nodes_[node_index].process;
    MergePolicy policy{.min_input_count = 2};
    if (is_forced) policy.forced_design = get_segment_design(schema_);
    if (auto plan = plan_merge(*process.store.find_table({kTestReplica, 1}), policy)) {
      process.merges.emplace_back(*plan, execute_merge(*plan, process.builder));
    }
  }

  void install_merge(NodeIndex node_index) {
    NodeProcess& process = *nodes_[node_index].process;
    if (process.merges.empty()) return;
    finish_merge(process.store, process.merges.front().first, &process.merges.front().second);
    process.merges.pop_front();
  }

  void end_session(SessionPointer session, bool is_committed, bool notifies_nodes = true) {
    if (std::exchange(session->has_ended, true)) return;
    std::erase(sessions_, session);
    if (is_committed) committed_[session->context.gxid] = session->applied_changes;
    for (NodeIndex index = 0; notifies_nodes && index < kNodeCount; ++index) {
      send_outcome(index, session->context.gxid);
    }
  }

  void time_out_session() {
    if (!sessions_.empty()) end_session(sessions_.front(), false);
  }

  // Runs `request` on the node at some later time; an error aborts the session.
  void send_request(const SessionPointer& session, Action request) {
    session->is_waiting = true;
    send([=, this] {
      try {
        request();
      } catch (const Error& error) {
        // Only a restart may fail the request of a running transaction.
        if (!session->has_ended) {
          ASSERT_THAT(error.what(), testing::HasSubstr("lost in a restart"));
        }
        end_session(session, false);
      }
    });
  }

  void advance_session() {
    if (sessions_.size() < 3) {
      const auto session = std::make_shared<Session>();
      sessions_.push_back(session);
      session->context = {.gxid = next_gxid_++, .subtransaction_id = 1};
      session->context.incarnations.resize(kNodeCount);
      session->context.snapshot = take_snapshot();
      for (size_t count = 1 + draw(4); count > 0; --count) {
        session->remaining_changes.push_back(
            {static_cast<int64_t>(draw(kAccountCount)), static_cast<int64_t>(draw(199)) - 99});
      }
    }
    const SessionPointer session = sessions_[draw(sessions_.size())];
    if (session->is_waiting) return;
    if (session->remaining_changes.empty()) return request_votes(session);
    const auto node_index =
        static_cast<NodeIndex>(session->remaining_changes.back().id % kNodeCount);
    uint64_t& incarnation = session->context.incarnations[node_index];
    if (incarnation == 0) incarnation = get_store(node_index).get_participant().get_incarnation();
    ++session->context.command_id;
    ++session->context.subtransaction_id;
    send_request(session, [=, this] { lock_row(session, node_index); });
  }

  // A READ COMMITTED update on the session's first snapshot, which is often many versions old.
  void lock_row(const SessionPointer& session, NodeIndex node_index) {
    session->is_waiting = false;
    const auto table = capture(node_index, session->context);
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
                                                  kTestReplica,
                                                  schema_,
                                                  {std::ranges::max(row_ids)},
                                                  {RowLockMode::kNoKeyExclusive, true}});
    const RowResult result = reply.results.at(0);
    if (result.status == RowStatus::kBlocked) {
      if (draw(8) == 0) return end_session(session, false);
      return send_outcome(node_index, result.gxid);
    }
    ASSERT_EQ(result.status, RowStatus::kOk);
    const int64_t balance = get_integer(decode_batch(reply.rows).columns[1], 0);
    ASSERT_EQ(balance, get_expected_accounts(node_index, take_snapshot(),
                                             session->applied_changes)[change.id / kNodeCount]
                           .balance);
    write_row(session, node_index,
              {session->context,
               kTestReplica,
               schema_,
               {result.row_id},
               {},
               encode_accounts({{change.id, balance + change.balance}}),
               {result.origin}});
  }

  void write_row(const SessionPointer& session, NodeIndex node_index, const WriteRows& request) {
    const auto apply = [=, this] {
      return RowWriter(nodes_[node_index].process->environment).write_rows(request);
    };
    const uint32_t subtransaction_id = request.transaction.subtransaction_id;
    if (draw(5) == 0) {
      // A cancelled statement: its write arrives at any time, even after the vote.
      session->context.aborted_subtransactions.push_back({subtransaction_id, subtransaction_id});
      session->remaining_changes.pop_back();
      return send([=] {
        try {
          apply();
        } catch (const Error&) {
          // Nobody waits for the reply.
        }
      });
    }
    send_request(session, [=] {
      const WriteRowsReply reply = apply();
      ASSERT_FALSE(reply.duplicate_key);
      ASSERT_EQ(reply.blocking_gxid, kInvalidGxid);
      session->applied_changes.push_back(session->remaining_changes.back());
      session->remaining_changes.pop_back();
      session->is_waiting = false;
    });
  }

  void request_votes(const SessionPointer& session) {
    for (NodeIndex index = 0; index < kNodeCount; ++index) {
      if (session->context.incarnations[index] == 0) continue;
      session->missing_votes.insert(index);
      send_request(session, [=, this] {
        get_store(index).prepare(session->context, 1);
        reply_after_flush(index, [=, this] {
          session->missing_votes.erase(index);
          if (session->missing_votes.empty()) end_session(session, true);
        });
      });
    }
  }

  std::mt19937_64 random_;
  const TableSchema schema_ = make_account_schema();
  Node nodes_[kNodeCount];
  uint64_t last_incarnation_ = 0;
  std::vector<Action> messages_;
  bool is_reliable_ = false;

  Gxid next_gxid_ = kFirstGxid;
  std::vector<SessionPointer> sessions_;
  std::map<Gxid, std::vector<Account>> committed_;
  std::vector<Reader> readers_;
  std::vector<DistributedSnapshot> late_snapshots_;
  std::map<uint64_t, std::vector<Account>> contents_;
};

// The environment variable MPP_SIMULATION_SEED_COUNT makes the run longer.
TEST(SimulationTest, MatchesTheModelUnderDelayLossAndCrashes) {
  const char* setting = std::getenv("MPP_SIMULATION_SEED_COUNT");
  const uint64_t seed_count = setting == nullptr ? 100 : std::stoull(setting);
  size_t commit_count = 0;
  for (uint64_t seed = 0; seed < seed_count && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Simulation simulation(seed);
    for (int step = 0; step < 10000 && !HasFailure(); ++step) simulation.run_step();
    if (!HasFailure()) simulation.check_convergence();
    commit_count += simulation.get_commit_count();
  }
  EXPECT_GT(commit_count, 50 * seed_count);
}

}  // namespace
}  // namespace mpp

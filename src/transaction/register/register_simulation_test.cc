// Runs the real voters and clients under seeded schedules of messages and faults.

#include <gtest/gtest.h>

#include <algorithm>
#include <iostream>
#include <memory>
#include <numeric>
#include <random>
#include <set>

#include "transaction/register/register_client.h"
#include "transaction/register/register_voter.h"

namespace mpp {
namespace {

using enum RegisterRule;

constexpr int kStepCount = 2000;

struct Scenario {
  NodeIndex node_count = 3;
  size_t voter_count = 3;
  size_t server_count = 2;
  // The voters that may have an old disk, and no later record, at the same time.
  size_t max_rollback_count = 1;
  bool may_cold_start = true;
};

// Within the fault model. Sets of voters change only where `node_count` exceeds `voter_count`.
constexpr Scenario kSafeScenarios[] = {{3, 3, 2, 1}, {3, 3, 3, 1}, {5, 5, 2, 2},
                                       {4, 4, 2, 1}, {2, 2, 2, 0}, {1, 1, 2, 0},
                                       {3, 3, 1, 1}, {5, 3, 2, 1}, {3, 3, 2, 3, false}};

struct Link {
  // 0 while the link is closed.
  uint64_t connection_id = 0;
  std::optional<RegisterRequest> request;
  std::optional<RegisterReply> reply;
  // A stalled link delivers nothing, but neither end notices that.
  bool is_stalled = false;
};

struct Node {
  // Each state that the disk has had, oldest first.
  std::vector<VoterState> disks = {{}};
  std::optional<RegisterVoter> voter;
  bool is_rolled_back = false;
};

struct PendingRead {
  uint64_t round_number = 0;
  WalHistory snapshot;
  // The last acknowledged position when the read began.
  WalPosition required_position;
};

struct StandbyReply {
  size_t standby_index = 0;
  uint64_t token = 0;
  uint64_t round_number = 0;
};

// One run of a server.
struct Server final : RegisterEnvironment {
  void send_request(NodeIndex node_index, const RegisterRequest& request) override {
    links[node_index].request = request;
  }
  uint64_t allocate_round_number() override { return ++round_number; }
  void note_issued_record(const RegisterRecord& record) override { issued_record = record; }

  std::optional<RegisterClient> client{std::in_place, *this};
  std::vector<Link> links;
  WalHistory wal;
  uint64_t round_number = 0;
  uint64_t token = 0;
  uint64_t won_term = 0;
  // The epoch that it has begun, or 0.
  uint64_t epoch_id = 0;
  RegisterRecord issued_record;
  WalPosition released_position;
  std::optional<PendingRead> read;
  std::optional<PendingRead> standby_read;
  std::optional<StandbyReply> standby_reply;
};

WalHistory truncate_history(WalHistory history, WalPosition end) {
  while (!history.epoch_ends.empty() && history.epoch_ends.back().epoch_id != end.epoch_id)
    history.epoch_ends.pop_back();
  if (!history.epoch_ends.empty()) history.epoch_ends.back() = end;
  return history;
}

class Simulation {
 public:
  Simulation(Scenario scenario, uint64_t seed, RegisterRule omitted_rule)
      : scenario_(scenario),
        generator_(seed),
        omitted_rule_(omitted_rule),
        nodes_(scenario.node_count),
        servers_(scenario.server_count) {
    for (Node& node : nodes_) start_voter(node);
    for (size_t index = 0; index < servers_.size(); ++index) restart_server(index);
    // Each run has its own fault rates, so that some runs explore one kind of fault in depth.
    for (size_t index = kFirstFault; index < weights_.size(); ++index)
      weights_[index] *= static_cast<double>(draw_index(4));
  }

  // Returns the violated invariant, or an empty string.
  std::string run_faults() {
    settle_cluster();
    interrupts_elections_ = draw_index(2) == 0;
    std::discrete_distribution<int> draw_action(weights_.begin(), weights_.end());
    for (int step = 0; step < kStepCount && violation_.empty(); ++step) {
      run_action(static_cast<Action>(draw_action(generator_)), draw_index(servers_.size()),
                 static_cast<NodeIndex>(draw_index(nodes_.size())));
    }
    interrupts_elections_ = false;
    return violation_;
  }

  // Starts a server with the WAL of the highest record. Returns whether it acknowledges a commit.
  bool settle_cluster() {
    for (size_t index = 0; index < servers_.size(); ++index) restart_server(index);
    Server& server = *servers_[0];
    for (NodeIndex index = 0; index < nodes_.size(); ++index) connect_link(server, index);
    deliver_all_messages(server);
    const RegisterSurvey survey = server.client->survey_voters();
    set_wal(server, *std::ranges::find_if(all_wals_, [&](const WalHistory& wal) {
              return wal.contains(survey.record.position);
            }));
    server.client->begin_election(survey.highest_term + 1, true);
    deliver_all_messages(server);
    commit_transaction(server);
    deliver_all_messages(server);
    return violation_.empty() && server.epoch_id != 0 &&
           acknowledged_position_ == server.wal.epoch_ends.back();
  }

  [[nodiscard]] size_t get_winner_count() const { return won_terms_.size(); }
  [[nodiscard]] size_t get_read_count() const { return read_count_; }

 private:
  enum Action : uint8_t {
    kDeliverMessage,
    kConnect,
    kCommit,
    kRead,
    kAskStandby,
    kCopyWal,
    kElect,
    kFirstFault,
    kStall = kFirstFault,
    kDisconnect,
    kRestartVoter,
    kRollBackVoter,
    kRestartServer,
    kResumeTerm,
    kChangeVoters,
  };

  size_t draw_index(size_t count) { return generator_() % count; }

  void run_action(Action action, size_t server_index, NodeIndex node_index) {
    Server& server = *servers_[server_index];
    switch (action) {
      case kDeliverMessage:
        return deliver_message(server, node_index);
      case kConnect:
        if (const Link& link = server.links[node_index];
            link.connection_id == 0 && !link.is_stalled)
          connect_link(server, node_index);
        return;
      case kCommit:
        return commit_transaction(server);
      case kRead:
        return begin_read(server);
      case kAskStandby:
        return ask_standby(server_index);
      case kCopyWal:
        if (server.epoch_id == 0 && server.client->get_phase() == RegisterPhase::kObserving)
          set_wal(server, draw_wal());
        return;
      case kElect:
        return begin_election(server);
      case kStall:
        server.links[node_index].is_stalled = !server.links[node_index].is_stalled;
        return;
      case kDisconnect:
        server.links[node_index] = {};
        return server.client->handle_disconnect(node_index);
      case kRestartVoter:
      case kRollBackVoter:
        return restart_voter(node_index, action == kRollBackVoter);
      case kRestartServer:
        return restart_server(server_index);
      case kResumeTerm:
        return resume_term(server);
      case kChangeVoters:
        return server.client->change_voters(draw_voters());
    }
  }

  void start_voter(Node& node) {
    node.voter.emplace(node.disks.back(), [&node](const VoterState& state) {
      node.is_rolled_back &= state.record == node.disks.back().record;
      node.disks.push_back(state);
    });
  }

  // The servers notice the closed connections later.
  void restart_voter(NodeIndex node_index, bool has_old_disk) {
    Node& node = nodes_[node_index];
    const size_t other_count =
        std::ranges::count(nodes_, true, &Node::is_rolled_back) - (node.is_rolled_back ? 1 : 0);
    if (has_old_disk && other_count < scenario_.max_rollback_count) {
      node.disks.resize(1 + draw_index(node.disks.size()));
      node.is_rolled_back = true;
    }
    start_voter(node);
    for (const auto& server : servers_) server->links[node_index].connection_id = 0;
  }

  void configure_client(Server& server) {
    VoterSet voters(scenario_.voter_count);
    std::iota(voters.begin(), voters.end(), 0);
    server.links.assign(nodes_.size(), {});
    server.client->set_options({.initial_voters = voters, .omitted_rule = omitted_rule_});
    server.client->set_standby_count(servers_.size() - 1);
    server.client->set_wal_history(server.wal);
  }

  // A server may return with any WAL that has existed, as an old disk or a diverged standby has.
  void restart_server(size_t server_index) {
    Server& server = *(servers_[server_index] = std::make_unique<Server>());
    server.token = ++last_id_;
    server.wal = draw_wal();
    configure_client(server);
  }

  void resume_term(Server& server) {
    if (server.client->get_phase() != RegisterPhase::kActing) return;
    server.client.emplace(server);
    configure_client(server);
    server.client->resume_term(server.issued_record);
  }

  WalHistory draw_wal() {
    return all_wals_[draw_index(2) == 0 ? all_wals_.size() - 1 : draw_index(all_wals_.size())];
  }

  static void set_wal(Server& server, WalHistory wal) {
    server.client->set_wal_history(server.wal = std::move(wal));
  }

  VoterSet draw_voters() {
    VoterSet nodes(nodes_.size());
    std::iota(nodes.begin(), nodes.end(), 0);
    VoterSet voters;
    std::ranges::sample(nodes, std::back_inserter(voters),
                        static_cast<ptrdiff_t>(scenario_.voter_count), generator_);
    return voters;
  }

  void connect_link(Server& server, NodeIndex node_index) {
    server.links[node_index] = {.connection_id = ++last_id_};
    server.client->handle_connect(node_index);
  }

  void deliver_message(Server& server, NodeIndex node_index) {
    Link& link = server.links[node_index];
    if (link.is_stalled) return;
    if (link.reply) {
      const RegisterReply reply = *std::exchange(link.reply, {});
      server.client->handle_reply(node_index, reply);
      check_server(server);
      if (interrupts_elections_ && reply.holds_promise &&
          server.client->get_phase() == RegisterPhase::kElecting && draw_index(2) == 0) {
        for (Link& other : server.links) other.is_stalled = true;
        restart_voter(node_index, true);
      }
    } else if (link.request && link.connection_id != 0) {
      link.reply = nodes_[node_index].voter->handle_request(link.connection_id,
                                                            *std::exchange(link.request, {}));
    }
  }

  void deliver_all_messages(Server& server) {
    while (std::ranges::any_of(server.links,
                               [](const Link& link) { return link.request || link.reply; }))
      deliver_message(server, static_cast<NodeIndex>(draw_index(nodes_.size())));
  }

  // A candidate that has heard few voters can repeat a term.
  void begin_election(Server& server) {
    if (server.client->get_phase() == RegisterPhase::kActing && draw_index(4) != 0) return;
    server.token = 0;
    server.won_term = 0;
    server.client->begin_election(server.client->survey_voters().highest_term + 1,
                                  scenario_.may_cold_start);
  }

  void commit_transaction(Server& server) {
    if (server.client->get_phase() != RegisterPhase::kActing) return;
    WalHistory wal = server.wal;
    if (server.epoch_id == 0) {
      server.epoch_id = ++last_id_;
      wal.epoch_ends.push_back(
          {server.epoch_id, wal.epoch_ends.empty() ? 0 : wal.epoch_ends.back().lsn});
    }
    ++wal.epoch_ends.back().lsn;
    set_wal(server, all_wals_.emplace_back(std::move(wal)));
    server.client->publish_position(server.wal.epoch_ends.back());
    check_server(server);
  }

  void begin_read(Server& server) {
    const bool is_standby = server.epoch_id == 0;
    std::optional<PendingRead>& read = is_standby ? server.standby_read : server.read;
    if (read || (!is_standby && server.released_position.epoch_id != server.epoch_id)) return;
    read = {server.round_number + 1, truncate_history(server.wal, server.released_position),
            acknowledged_position_};
    server.client->begin_round();
    check_server(server);
  }

  // Receives the previous answer, and requests the next.
  void ask_standby(size_t server_index) {
    Server& server = *servers_[server_index];
    if (const std::optional<StandbyReply> reply = std::exchange(server.standby_reply, {})) {
      server.client->handle_standby_reply(reply->standby_index, reply->token, reply->round_number);
      check_server(server);
    }
    if (servers_.size() == 1) return;
    const size_t standby_index = draw_index(servers_.size() - 1);
    server.standby_reply = {standby_index,
                            servers_[(server_index + 1 + standby_index) % servers_.size()]->token,
                            server.allocate_round_number()};
  }

  void require(bool condition, const char* violation) {
    if (!condition && violation_.empty()) violation_ = violation;
  }

  void check_server(Server& server) {
    const RegisterClient& client = *server.client;
    if (const uint64_t term = client.get_record().term;
        client.get_phase() == RegisterPhase::kActing &&
        std::exchange(server.won_term, term) != term) {
      require(won_terms_.insert(term).second, "two winners of one term");
    }
    if (const WalPosition position = client.get_published_position();
        server.epoch_id != 0 && position.epoch_id == server.epoch_id) {
      server.released_position = position;
      if (!acknowledged_wal_.contains(position)) {
        acknowledged_wal_ = truncate_history(server.wal, position);
        require(acknowledged_wal_.contains(std::exchange(acknowledged_position_, position)),
                "acknowledged commit lost");
      }
    }
    if (server.read && (client.get_confirmed_round() >= server.read->round_number ||
                        omitted_rule_ == kConfirmReads)) {
      require(server.read->snapshot.contains(server.read->required_position), "stale read");
      server.read.reset();
      ++read_count_;
    }
    if (client.get_phase() != RegisterPhase::kObserving) server.standby_read.reset();
    if (!server.standby_read) return;
    if (const auto position = client.find_latest_position(server.standby_read->round_number)) {
      const WalHistory& wal = *std::ranges::find_if(
          all_wals_, [&](const WalHistory& candidate) { return candidate.contains(*position); });
      require(wal.contains(server.standby_read->required_position), "stale read on a standby");
      server.standby_read.reset();
    }
  }

  const Scenario scenario_;
  std::mt19937_64 generator_;
  const RegisterRule omitted_rule_;
  // By Action.
  std::array<double, 14> weights_ = {300, 40, 20, 10, 15, 10, 6, 4, 1, 1, 2, 0.5, 0.2, 3};
  std::vector<Node> nodes_;
  std::vector<std::unique_ptr<Server>> servers_;
  // Oldest first.
  std::vector<WalHistory> all_wals_ = {{}};
  std::set<uint64_t> won_terms_;
  WalHistory acknowledged_wal_;
  WalPosition acknowledged_position_;
  // Whether a voter is often rolled back right after its promise, while its candidate is paused.
  bool interrupts_elections_ = false;
  uint64_t last_id_ = 0;
  size_t read_count_ = 0;
  std::string violation_;
};

Scenario get_scenario(uint64_t seed) { return kSafeScenarios[seed % std::size(kSafeScenarios)]; }

// Set MPP_SEED_COUNT for a longer search.
TEST(RegisterSimulationTest, KeepsEveryCommitAndRecoversWithinTheFaultModel) {
  const char* setting = std::getenv("MPP_SEED_COUNT");
  const uint64_t seed_count = setting != nullptr ? std::stoull(setting) : 1000;
  size_t winner_count = 0;
  size_t read_count = 0;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    Simulation simulation(get_scenario(seed), seed, kNone);
    ASSERT_EQ(simulation.run_faults(), "") << "seed " << seed;
    winner_count += simulation.get_winner_count();
    read_count += simulation.get_read_count();
    if (get_scenario(seed).may_cold_start) {
      ASSERT_TRUE(simulation.settle_cluster()) << "seed " << seed;
    }
  }
  EXPECT_GT(winner_count, 3 * seed_count / 2);
  EXPECT_GT(read_count, 2 * seed_count);
}

// Returns the first violation.
std::string search_violation(Scenario scenario, RegisterRule omitted_rule,
                             uint64_t first_seed = 0) {
  for (uint64_t seed = first_seed; seed < 200'000; ++seed) {
    if (std::string violation = Simulation(scenario, seed, omitted_rule).run_faults();
        !violation.empty()) {
      std::cout << "seed " << seed << ": " << violation << '\n';
      return violation;
    }
  }
  return "";
}

TEST(RegisterSimulationTest, FailsInAColdStartAfterHalfOfTheVotersWereRolledBack) {
  EXPECT_NE(search_violation({1, 1, 2, 1}, kNone), "");
  EXPECT_NE(search_violation({2, 2, 2, 1}, kNone), "");
  EXPECT_NE(search_violation({3, 3, 2, 2}, kNone), "");
}

struct Mutant {
  const char* name;
  RegisterRule omitted_rule;
  Scenario scenario = {};
  // Skips the seeds before a rare violation. After a change of the simulation, the search goes on.
  uint64_t first_seed = 0;
};

class RegisterMutantTest : public testing::TestWithParam<Mutant> {};

TEST_P(RegisterMutantTest, ViolatesAnInvariant) {
  EXPECT_NE(search_violation(GetParam().scenario, GetParam().omitted_rule, GetParam().first_seed),
            "");
}

INSTANTIATE_TEST_SUITE_P(
    EachRule, RegisterMutantTest,
    testing::Values(Mutant{"DistrustRestartedVoter", kDistrustRestartedVoter},
                    Mutant{"DistrustReconnectedStandby", kDistrustReconnectedStandby},
                    Mutant{"ReadAfterPromise", kReadAfterPromise, {}, 22'800},
                    Mutant{"AdmitAfterRound", kAdmitAfterRound},
                    Mutant{"ColdStartNeedsAll", kColdStartNeedsAll}, Mutant{"CheckWal", kCheckWal},
                    Mutant{"CompareHistory", kCompareHistory},
                    Mutant{"PublishBeforeRelease", kPublishBeforeRelease},
                    Mutant{"CommitNeedsHalf", kCommitNeedsHalf},
                    Mutant{"ConfirmReads", kConfirmReads},
                    Mutant{"ConfirmWithAllStandbys", kConfirmWithAllStandbys, {3, 3, 3, 1}, 13'400},
                    Mutant{"JointChange", kJointChange, {5, 3, 2, 1}},
                    Mutant{"StrictPromise", kStrictPromise},
                    Mutant{"StandbyReadNeedsMajority", kStandbyReadNeedsMajority}),
    [](const testing::TestParamInfo<Mutant>& info) { return info.param.name; });

}  // namespace
}  // namespace mpp

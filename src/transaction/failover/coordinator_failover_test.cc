#include "transaction/failover/coordinator_failover.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bitset>
#include <map>
#include <random>
#include <set>

#include "common/error.h"
#include "common/redundant_file.h"
#include "transaction/failover/vote_file.h"

namespace mpp {
namespace {

using enum CoordinatorRole;

constexpr size_t kNodeCount = 5;
constexpr CoordinatorFailoverDelays kDelays{.detachment_tick_count = 2, .promotion_tick_count = 4};
using NodeSet = std::bitset<kNodeCount>;

struct DataNodes {
  // Restarts the node. An old disk lacks all its votes and commits.
  void restart_node(size_t index, bool has_old_disk) {
    ++incarnations[index];
    if (!has_old_disk) return;
    votes[index].clear();
    committers[index].reset();
  }

  std::array<uint64_t, kNodeCount> incarnations{};
  std::array<std::map<uint64_t, Candidate>, kNodeCount> votes;
  // The candidate whose commit each node knows.
  std::array<std::optional<Candidate>, kNodeCount> committers;
  NodeSet voters = 0b00111;
  uint64_t next_id = 1;
};

struct Server final : CoordinatorFailoverEnvironment {
  Server(DataNodes& data_nodes, CoordinatorState initial_state)
      : nodes(data_nodes), state(std::move(initial_state)) {
    restart_server();
  }

  void restart_server() {
    succession.emplace(*this, state);
    replies.clear();
  }

  void run_tick(std::optional<PartnerStatus> partner, OperatorCommand command = {}) {
    CoordinatorFailoverObservation observation{.partner = std::move(partner),
                                               .connection_count = 1,
                                               .is_partner_port_closed = is_partner_port_closed,
                                               .is_in_recovery = state.role == kStandby,
                                               .is_disk_confirmed = is_disk_confirmed,
                                               .is_partner_isolated = is_partner_isolated,
                                               .is_replica_current = true,
                                               .command = command};
    for (uint16_t index = 0; index < kNodeCount; ++index) {
      if (nodes.voters[index]) observation.voters.push_back({"", index, nodes.incarnations[index]});
    }
    succession->run_tick(observation, delays);
  }

  // Runs without the partner for longer than every delay.
  void run_partitioned(NodeSet reachable) {
    reachable_nodes = reachable;
    for (int count = 0; count < 30; ++count) run_tick(std::nullopt);
  }

  [[nodiscard]] PartnerStatus get_status() const {
    PartnerStatus status = succession->get_status();
    status.is_disk_hanging = is_disk_hanging;
    return status;
  }
  void store_state(const CoordinatorState& new_state) override {
    state = new_state;
    ++flush_count;
  }
  uint64_t generate_election_id() override { return nodes.next_id++; }
  bool has_standby_all_commits() override { return confirmed_commit_count == commits.size(); }

  bool poll_node_acceptance(Candidate candidate) override {
    return reachable_nodes.all() && std::ranges::all_of(nodes.committers, [&](auto committer) {
             return committer.value_or(candidate) == candidate;
           });
  }

  std::vector<std::optional<VoteReply>> collect_votes(const ElectionRecord& record,
                                                      Candidate candidate) override {
    auto& result = replies[record.id];
    result.resize(record.voters.size());
    for (size_t index = 0; index < result.size(); ++index) {
      const size_t node_index = record.voters[index].port;
      if (result[index] || !reachable_nodes[node_index]) continue;
      result[index] = {nodes.votes[node_index].try_emplace(record.id, candidate).first->second,
                       nodes.incarnations[node_index]};
    }
    return result;
  }

  DataNodes& nodes;
  CoordinatorState state;
  std::optional<CoordinatorFailover> succession;
  std::map<uint64_t, std::vector<std::optional<VoteReply>>> replies;
  NodeSet reachable_nodes;
  bool is_disk_confirmed = true;
  bool is_partner_isolated = false;
  bool is_partner_port_closed = false;
  bool is_disk_hanging = false;
  CoordinatorFailoverDelays delays = kDelays;
  int flush_count = 0;
  std::set<uint64_t> commits;
  size_t confirmed_commit_count = 0;
};

struct Cluster {
  Cluster() {
    coordinator.run_tick(standby.get_status(), OperatorCommand::kAttach);
    run_connected();
  }

  void run_connected() {
    for (int count = 0; count < 6; ++count) {
      coordinator.run_tick(standby.get_status());
      standby.run_tick(coordinator.get_status());
    }
  }

  DataNodes nodes;
  Server coordinator{nodes, {.own_name = "first"}};
  Server standby{nodes, {.own_name = "second", .role = kStandby}};
};

class CoordinatorFailoverTest : public testing::Test, public Cluster {};

TEST_F(CoordinatorFailoverTest, MajoritySideOfAPartitionContinues) {
  coordinator.run_partitioned(0b001);
  standby.run_partitioned(0b110);
  coordinator.run_partitioned(0b111);
  EXPECT_EQ(standby.state.role, kAlone);
  EXPECT_EQ(coordinator.state.role, kPrimary);
  EXPECT_TRUE(coordinator.succession->has_lost_election());
}

TEST_F(CoordinatorFailoverTest, IsolatedCoordinatorIsReplacedAlthoughItAnswers) {
  standby.reachable_nodes = 0b111;
  run_connected();
  EXPECT_EQ(standby.state.role, kStandby);
  standby.is_partner_isolated = true;
  run_connected();
  EXPECT_EQ(standby.state.role, kAlone);
  EXPECT_TRUE(coordinator.succession->is_superseded());
}

TEST_F(CoordinatorFailoverTest, PromotedStandbyWithARejectedDiskIsNoSuccessor) {
  standby.run_partitioned(0b111);
  PartnerStatus status = standby.get_status();
  status.history_state = HistoryState::kOutdated;
  coordinator.run_tick(status);
  EXPECT_FALSE(coordinator.succession->is_superseded());
  status.history_state = HistoryState::kConfirmed;
  coordinator.run_tick(status);
  EXPECT_TRUE(coordinator.succession->is_superseded());
}

TEST_F(CoordinatorFailoverTest, HangingDiskPromotesAStandbyThatCanFlush) {
  standby.reachable_nodes = 0b111;
  standby.delays.promotion_tick_count = 48;
  for (const bool is_hanging : {true, false, true}) {
    coordinator.is_disk_hanging = is_hanging;
    standby.flush_count = 0;
    run_connected();
    EXPECT_EQ(standby.state.role, kStandby);
    EXPECT_EQ(standby.flush_count > 0, is_hanging);
  }
  run_connected();
  EXPECT_EQ(standby.state.role, kPromoting);
}

TEST_F(CoordinatorFailoverTest, ClosedPortShortensThePromotionDelay) {
  standby.delays.promotion_tick_count = 100;
  standby.run_partitioned(0b111);
  EXPECT_EQ(standby.state.role, kStandby);
  standby.is_partner_port_closed = true;
  standby.run_partitioned(0b111);
  EXPECT_EQ(standby.state.role, kAlone);
}

TEST_F(CoordinatorFailoverTest, ClosedPortDoesNotShortenTheStartupDelay) {
  standby.delays.promotion_tick_count = 10;
  standby.restart_server();
  standby.is_partner_port_closed = true;
  standby.run_partitioned(0b111);
  EXPECT_EQ(standby.state.role, kStandby);
}

TEST_F(CoordinatorFailoverTest, BlockedPromotionHasAReason) {
  EXPECT_EQ(standby.succession->describe_blocked_promotion(kDelays), "");
  for (int count = 0; count < 3; ++count) standby.run_partitioned(0b100);
  EXPECT_TRUE(standby.succession->describe_blocked_promotion(kDelays).starts_with("too few"));
}

TEST_F(CoordinatorFailoverTest, TwoVotersElectOnlyOnCommand) {
  nodes.voters = 0b11;
  run_connected();
  standby.run_partitioned(0b01);
  EXPECT_EQ(standby.state.role, kStandby);
  standby.run_tick(std::nullopt, OperatorCommand::kContinueAlone);
  EXPECT_EQ(standby.state.role, kPromoting);
}

TEST_F(CoordinatorFailoverTest, UnconfirmedDiskWinsNoTie) {
  nodes.voters = 0b1111;
  run_connected();
  standby.is_disk_confirmed = false;
  standby.run_partitioned(0b0011);
  EXPECT_EQ(standby.state.role, kStandby);
  standby.run_partitioned(0b0111);
  EXPECT_EQ(standby.state.role, kAlone);
}

TEST_F(CoordinatorFailoverTest, SecondVoteOfANodeWithAnOldDiskDoesNotCount) {
  coordinator.run_partitioned(0b011);
  nodes.restart_node(1, true);
  standby.run_partitioned(0b110);
  EXPECT_EQ(coordinator.state.role, kAlone);
  EXPECT_EQ(standby.state.role, kStandby);
}

TEST_F(CoordinatorFailoverTest, RestartedVotersElectAConfirmedDiskOnlyWithAllNodes) {
  for (size_t index = 0; index < kNodeCount; ++index) nodes.restart_node(index, false);
  standby.run_partitioned(0b01111);
  EXPECT_EQ(standby.state.role, kStandby);
  standby.run_partitioned(0b11111);
  EXPECT_EQ(standby.state.role, kAlone);
}

TEST_F(CoordinatorFailoverTest, OneRestartedVoterDelaysNoElection) {
  nodes.restart_node(0, false);
  standby.run_partitioned(0b111);
  EXPECT_EQ(standby.state.role, kAlone);
}

TEST_F(CoordinatorFailoverTest, RestartedVotersElectUnanimously) {
  for (size_t index = 0; index < kNodeCount; ++index) nodes.restart_node(index, false);
  standby.is_disk_confirmed = false;
  standby.run_partitioned(0b111);
  EXPECT_EQ(standby.state.role, kAlone);
}

TEST_F(CoordinatorFailoverTest, DetachmentMustWinTheUnconfirmedRecordToo) {
  nodes.voters = 0b1111;
  coordinator.run_tick(standby.get_status());
  standby.run_tick(coordinator.get_status());
  coordinator.run_partitioned(0b0110);
  standby.run_partitioned(0b1001);
  EXPECT_EQ(coordinator.state.role, kPrimary);
  EXPECT_EQ(standby.state.role, kAlone);
}

TEST_F(CoordinatorFailoverTest, SplitVotesAreDiscardedAfterAReconnection) {
  coordinator.run_partitioned(0b001);
  standby.run_partitioned(0b010);
  run_connected();
  standby.run_partitioned(0b011);
  EXPECT_EQ(standby.state.role, kAlone);
}

TEST_F(CoordinatorFailoverTest, StandbyIsNotPromotedWithoutTheCommitsOfItsAttachment) {
  coordinator.run_partitioned(0b111);
  coordinator.commits.insert(1);
  run_connected();
  EXPECT_EQ(coordinator.state.role, kAttaching);
  standby.run_partitioned(0b111);
  EXPECT_EQ(standby.state.role, kStandby);
  coordinator.confirmed_commit_count = 1;
  run_connected();
  standby.run_partitioned(0b111);
  EXPECT_EQ(standby.state.role, kAlone);
}

TEST_F(CoordinatorFailoverTest, ForcedDetachmentCollectsItsVotesLater) {
  coordinator.run_tick(std::nullopt, OperatorCommand::kForceAlone);
  coordinator.run_partitioned(0b111);
  standby.run_partitioned(0b111);
  EXPECT_TRUE(standby.succession->has_lost_election());
}

TEST(VoteFileTest, CandidateWithAnOldDiskGetsNoVote) {
  const std::string path = testing::TempDir() + "mpp_old_disk_votes_" + std::to_string(getpid());
  const CommitProgress known{.next_gxid = 10, .wal_position = 500};
  EXPECT_THROW(cast_vote(path, {1, Candidate::kStandby, {{9, 500}}}, known), Error);
  EXPECT_THROW(cast_vote(path, {1, Candidate::kStandby, {{10, 499}}}, known), Error);
  EXPECT_EQ(cast_vote(path, {1, Candidate::kCoordinator, known}, known), Candidate::kCoordinator);
  remove_redundant_file(path);
}

TEST(VoteFileTest, KeepsTheFirstVoteOfEachElection) {
  const std::string path = testing::TempDir() + "mpp_votes_" + std::to_string(getpid());
  EXPECT_EQ(cast_vote(path, {1, Candidate::kStandby}), Candidate::kStandby);
  EXPECT_EQ(cast_vote(path, {2, Candidate::kCoordinator}), Candidate::kCoordinator);
  EXPECT_EQ(cast_vote(path, {1, Candidate::kCoordinator}), Candidate::kStandby);
  std::filesystem::resize_file(path, 1);
  EXPECT_EQ(cast_vote(path, {1, Candidate::kCoordinator}), Candidate::kStandby);
  std::filesystem::remove(path);
  EXPECT_EQ(cast_vote(path, {2, Candidate::kStandby}), Candidate::kCoordinator);
  remove_redundant_file(path);
}

// Statuses are delayed and lost, servers and nodes restart, the voters change, and one node loses
// its votes. A promoted standby must have every acknowledged commit, and be the only coordinator.
TEST(CoordinatorFailoverSimulationTest, NeverLosesACommitOrElectsTwoCoordinators) {
  int promotion_count = 0;
  for (uint32_t seed = 0; seed < 3000; ++seed) {
    std::mt19937 random(seed);
    Cluster cluster;
    auto& [nodes, coordinator, standby] = cluster;
    const std::array servers = {&coordinator, &standby};
    std::array<std::optional<PartnerStatus>, 2> sent_statuses;
    std::set<uint64_t> acknowledged_commits;
    const size_t faulty_node_index = random() % kNodeCount;
    for (int step = 0; step < 300; ++step) {
      const size_t index = random() % 2;
      const size_t node_index = random() % kNodeCount;
      const NodeSet node_set = random();
      switch (random() % 16) {
        case 0:
          if (random() % 4 == 0) servers[index]->restart_server();
          break;
        case 1:
          nodes.restart_node(node_index, node_index == faulty_node_index);
          break;
        case 2:
          if (node_set.count() >= kMinAutomaticVoterCount) nodes.voters = node_set;
          break;
        case 3:
          coordinator.commits.insert(nodes.next_id++);
          break;
        case 4:
          if (standby.state.role == kAlone) break;
          acknowledged_commits = standby.commits = coordinator.commits;
          coordinator.confirmed_commit_count = standby.commits.size();
          break;
        case 5 ... 9:
          sent_statuses[index] = servers[index]->get_status();
          // A rejection does not let the replaced coordinator continue either.
          if (seed % 3 == 0 && index == 1 && standby.state.role != kStandby)
            sent_statuses[index]->history_state = HistoryState::kOutdated;
          break;
        default:
          servers[index]->reachable_nodes = node_set;
          standby.is_partner_isolated = seed % 4 == 0;
          standby.is_partner_port_closed = seed % 5 == 0;
          coordinator.is_disk_hanging = seed % 7 == 0;
          servers[index]->run_tick(std::exchange(sent_statuses[1 - index], std::nullopt));
      }
      if (coordinator.state.role == kAlone) acknowledged_commits = coordinator.commits;
      if (standby.state.role != kAlone) continue;
      ASSERT_EQ(coordinator.state.role, kPrimary) << "seed " << seed;
      ASSERT_EQ(standby.commits, acknowledged_commits) << "seed " << seed;
    }
    promotion_count += standby.state.role == kAlone ? 1 : 0;
  }
  EXPECT_GT(promotion_count, 100);
}

// The servers keep running, and do not reach each other. Every voter may lose its disk, but the
// winner also commits with a node that is no voter and keeps its disk.
TEST(CoordinatorFailoverSimulationTest, RolledBackVotersElectNoSecondServerAfterACommit) {
  constexpr size_t kAddedNodeIndex = kNodeCount - 1;
  int commit_count = 0;
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    std::mt19937 random(seed);
    Cluster cluster;
    std::optional<Candidate>& committer = cluster.nodes.committers[kAddedNodeIndex];
    for (int step = 0; step < 200; ++step) {
      if (random() % 4 == 0) {
        const size_t index = random() % kNodeCount;
        cluster.nodes.restart_node(index, index != kAddedNodeIndex);
        continue;
      }
      const auto candidate = static_cast<Candidate>(random() % 2);
      Server& server = candidate == Candidate::kStandby ? cluster.standby : cluster.coordinator;
      server.reachable_nodes = random() | random();
      // Each request of an election that has started again gets a new reply.
      server.replies.clear();
      server.run_tick(std::nullopt);
      if (server.state.role != kAlone && server.state.role != kPromoting) continue;
      ASSERT_EQ(committer.value_or(candidate), candidate) << "seed " << seed;
      committer = candidate;
    }
    commit_count += committer ? 1 : 0;
  }
  EXPECT_GT(commit_count, 900);
}

}  // namespace
}  // namespace mpp

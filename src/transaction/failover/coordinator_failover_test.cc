#include "transaction/failover/coordinator_failover.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "common/error.h"
#include "common/redundant_file.h"
#include "transaction/failover/vote_file.h"

namespace mpp {
namespace {

using enum CoordinatorRole;

constexpr CoordinatorFailoverDelays kDelays{.detachment_tick_count = 2, .promotion_tick_count = 4};

struct Server final : CoordinatorFailoverEnvironment {
  explicit Server(CoordinatorState initial_state) : state(std::move(initial_state)) {
    restart_server();
  }

  void restart_server() { succession.emplace(*this, state); }

  // An election ends in the tick after its request.
  void run_tick(std::optional<PartnerStatus> partner, OperatorCommand command = {}) {
    CoordinatorFailoverObservation next = observation;
    next.partner = std::move(partner);
    next.is_in_recovery = state.role == kStandby;
    next.has_won = reaches_voters && succession->get_election_request() >
                                         (do_voters_hear_partner ? ElectionRequest::kIfVacant
                                                                 : ElectionRequest::kObserve);
    next.is_confirmed = next.has_won;
    next.command = command;
    succession->run_tick(next, delays);
  }

  // Runs without the partner for longer than every delay.
  void run_partitioned() {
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
  uint64_t generate_election_id() override { return ++last_id; }

  CoordinatorState state;
  std::optional<CoordinatorFailover> succession;
  CoordinatorFailoverObservation observation{
      .is_replica_current = true, .has_standby_all_commits = true, .voters = std::vector<Voter>(3)};
  bool reaches_voters = true;
  bool do_voters_hear_partner = false;
  bool is_disk_hanging = false;
  CoordinatorFailoverDelays delays = kDelays;
  int flush_count = 0;
  uint64_t last_id = 0;
};

class CoordinatorFailoverTest : public testing::Test {
 protected:
  CoordinatorFailoverTest() {
    coordinator_.run_tick(standby_.get_status(), OperatorCommand::kAttach);
    run_connected();
  }

  void run_connected(int tick_count = 6) {
    for (int count = 0; count < tick_count; ++count) {
      coordinator_.run_tick(standby_.get_status());
      standby_.run_tick(coordinator_.get_status());
    }
  }

  Server coordinator_{{.own_name = "first"}};
  Server standby_{{.own_name = "second", .role = kStandby}};
};

TEST_F(CoordinatorFailoverTest, SideWithTheVotersContinues) {
  coordinator_.reaches_voters = false;
  coordinator_.run_partitioned();
  standby_.run_partitioned();
  EXPECT_EQ(standby_.state.role, kAlone);
  EXPECT_EQ(coordinator_.state.role, kPrimary);
  EXPECT_TRUE(coordinator_.succession->may_be_superseded(kDelays));
}

TEST_F(CoordinatorFailoverTest, LostStandbyIsDetachedAndAttachedAgain) {
  coordinator_.run_partitioned();
  EXPECT_EQ(coordinator_.state.role, kAlone);
  coordinator_.observation.has_standby_all_commits = false;
  run_connected(1);
  EXPECT_EQ(coordinator_.state.role, kAttaching);
  standby_.run_partitioned();
  EXPECT_EQ(standby_.state.role, kStandby);
  coordinator_.observation.has_standby_all_commits = true;
  run_connected(1);
  standby_.run_partitioned();
  EXPECT_EQ(standby_.state.role, kAlone);
}

TEST_F(CoordinatorFailoverTest, CoordinatorThatTheVotersConfirmKeepsItsClients) {
  coordinator_.delays.detachment_tick_count = 0;
  coordinator_.run_partitioned();
  EXPECT_EQ(coordinator_.state.role, kPrimary);
  EXPECT_FALSE(coordinator_.succession->may_be_superseded(kDelays));
}

TEST_F(CoordinatorFailoverTest, StandbyReportsItsElectionUntilItsCoordinatorAnswers) {
  standby_.reaches_voters = false;
  EXPECT_EQ(standby_.get_status().contested_election_id, 0);
  standby_.run_partitioned();
  EXPECT_NE(standby_.get_status().contested_election_id, 0);
  run_connected(1);
  EXPECT_EQ(standby_.get_status().contested_election_id, 0);
}

TEST_F(CoordinatorFailoverTest, IsolatedCoordinatorIsReplacedAlthoughItAnswers) {
  run_connected();
  EXPECT_EQ(standby_.state.role, kStandby);
  standby_.observation.is_partner_isolated = true;
  run_connected();
  EXPECT_EQ(standby_.state.role, kAlone);
  EXPECT_TRUE(coordinator_.succession->is_superseded());
}

TEST_F(CoordinatorFailoverTest, PromotedStandbyWithARejectedDiskIsNoSuccessor) {
  standby_.run_partitioned();
  PartnerStatus status = standby_.get_status();
  status.history_state = HistoryState::kOutdated;
  coordinator_.run_tick(status);
  EXPECT_FALSE(coordinator_.succession->is_superseded());
  status.history_state = HistoryState::kConfirmed;
  coordinator_.run_tick(status);
  EXPECT_TRUE(coordinator_.succession->is_superseded());
}

TEST_F(CoordinatorFailoverTest, HangingDiskPromotesAStandbyThatCanFlush) {
  standby_.delays.promotion_tick_count = 48;
  for (const bool is_hanging : {true, false, true}) {
    coordinator_.is_disk_hanging = is_hanging;
    standby_.flush_count = 0;
    run_connected();
    EXPECT_EQ(standby_.state.role, kStandby);
    EXPECT_EQ(standby_.flush_count > 0, is_hanging);
  }
  run_connected(7);
  EXPECT_EQ(standby_.state.role, kPromoting);
}

TEST_F(CoordinatorFailoverTest, SilenceAtTheVotersShortensThePromotionDelay) {
  standby_.delays.promotion_tick_count = 70;
  standby_.do_voters_hear_partner = true;
  standby_.run_partitioned();
  EXPECT_EQ(standby_.state.role, kStandby);
  standby_.do_voters_hear_partner = false;
  standby_.run_tick(std::nullopt);
  EXPECT_EQ(standby_.state.role, kPromoting);
}

TEST_F(CoordinatorFailoverTest, ClosedPortShortensThePromotionDelay) {
  standby_.do_voters_hear_partner = true;
  standby_.delays.promotion_tick_count = 100;
  standby_.run_partitioned();
  EXPECT_EQ(standby_.state.role, kStandby);
  standby_.observation.is_partner_port_closed = true;
  standby_.run_partitioned();
  EXPECT_EQ(standby_.state.role, kAlone);
}

TEST_F(CoordinatorFailoverTest, ClosedPortDoesNotShortenTheStartupDelay) {
  standby_.delays.promotion_tick_count = 10;
  standby_.restart_server();
  standby_.observation.is_partner_port_closed = true;
  standby_.run_partitioned();
  EXPECT_EQ(standby_.state.role, kStandby);
}

TEST_F(CoordinatorFailoverTest, BlockedPromotionHasAReason) {
  EXPECT_EQ(standby_.succession->describe_blocked_promotion(kDelays), "");
  standby_.reaches_voters = false;
  for (int count = 0; count < 3; ++count) standby_.run_partitioned();
  EXPECT_TRUE(standby_.succession->describe_blocked_promotion(kDelays).starts_with("too few"));
}

TEST_F(CoordinatorFailoverTest, TwoVotersElectOnlyOnCommand) {
  coordinator_.observation.voters.resize(2);
  run_connected();
  standby_.run_partitioned();
  EXPECT_EQ(standby_.state.role, kStandby);
  for (int count = 0; count < 2; ++count)
    standby_.run_tick(std::nullopt, OperatorCommand::kContinueAlone);
  EXPECT_EQ(standby_.state.role, kPromoting);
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

}  // namespace
}  // namespace mpp

// Destroys a disk while another node is stopped, and checks both kinds of recovery.

#include "engine/simulation/test_simulation.h"

namespace mpp::simulation {
namespace {

class LostShardSimulation : public Simulation {
 public:
  using Simulation::Simulation;

  void run_scenario() {
    run_steps(2000);
    check_convergence();
    // The spare disks are old from now on, so a swap would be a further loss.
    has_disk_swaps_ = false;
    const auto stopped_node = static_cast<NodeIndex>(draw(kSimulatedNodeCount));
    const NodeIndex lost_node = (stopped_node + 1 + draw(2)) % kSimulatedNodeCount;
    cluster_.stopped_node = stopped_node;
    restart_node(stopped_node);
    for (int round = 0; round < 4; ++round) run_round();
    network_.is_reliable = false;
    run_steps(draw(4) * 150);

    readers_.clear();
    while (!sessions_.empty()) end_session(sessions_.front(), false, false);
    replace_by_empty_disk(lost_node);
    is_second_disk_lost_ = draw(5) == 0;
    if (is_second_disk_lost_) replace_by_empty_disk(stopped_node);
    cluster_.stopped_node.reset();
    network_.is_reliable = true;
    recover_cluster();
    // The lost disk returns, and is fenced.
    swap_disks(lost_node);
    recover_cluster();
  }

  [[nodiscard]] size_t get_loss_count() const { return accepted_losses_.size(); }
  [[nodiscard]] bool has_lossless_recovery() const {
    return accepted_losses_.empty() && cluster_.recovery_count > 0;
  }

 private:
  void replace_by_empty_disk(NodeIndex index) {
    cluster_.nodes[index].spare_disk = {};
    swap_disks(index);
  }

  void accept_losses() {
    ShardController& controller = get_primary().get_controller();
    const ControlSummary summary = controller.make_summary();
    for (const LostShard& plan : summary.lost_shards) {
      if (plan.state != RecoveryState::kNeedsAcceptance || !plan.down_nodes.empty()) continue;
      raise_cluster_version();
      controller.accept_data_loss(plan);
      accepted_losses_[plan.shard_id] = plan;
    }
  }

  void recover_cluster() {
    constexpr int kFaultRoundCount = 12;
    for (int round = 0; round < 2 * kFaultRoundCount ||
                        get_primary().get_controller().make_summary().unbalanced_shard_count > 0;
         ++round) {
      ASSERT_LT(round, 2000);
      if (round < kFaultRoundCount && draw(4) == 0) inject_fault(draw(kSimulatedNodeCount));
      if (draw(4) == 0) network_.resume_stalled_messages();
      run_round();
      accept_losses();
    }
    for (const Shard& shard : get_primary().map.shards) check_shard(shard);
  }

  // A stale replica has every commit from before its timestamp, and perhaps those in progress.
  [[nodiscard]] std::vector<std::vector<Account>> list_stale_contents(const Shard& shard,
                                                                      int64_t timestamp) const {
    const DistributedSnapshot& snapshot = timestamp_snapshots_.at(timestamp - 1);
    std::vector<std::vector<Account>> contents;
    for (size_t mask = 0; mask < size_t{1} << snapshot.running_gxids.size(); ++mask) {
      DistributedSnapshot variant{.xmax = snapshot.xmax};
      for (size_t index = 0; index < snapshot.running_gxids.size(); ++index) {
        if ((mask >> index & 1) != 0)
          variant.running_gxids.push_back(snapshot.running_gxids[index]);
      }
      contents.push_back(get_expected_accounts(shard, variant));
    }
    return contents;
  }

  void check_shard(const Shard& shard) {
    std::vector<std::vector<Account>> contents;
    for (const ReplicaLocation replica : shard.replicas) {
      const auto table = capture(shard.id, replica, {.snapshot = take_snapshot()});
      ASSERT_TRUE(table);
      contents.push_back(list_accounts(*table));
    }
    EXPECT_THAT(contents, testing::ElementsAre(contents[0], contents[0]));
    const auto loss = accepted_losses_.find(shard.id);
    // A copy may have ended after the report from which a loss was planned.
    if (contents[0] == get_expected_accounts(shard, take_snapshot())) return;
    ASSERT_NE(loss, accepted_losses_.end()) << "shard " << shard.id << " has lost a commit";
    if (loss->second.source == RecoverySource::kNone) {
      EXPECT_TRUE(is_second_disk_lost_);
      EXPECT_THAT(contents[0], testing::IsEmpty());
    } else {
      ASSERT_EQ(loss->second.source, RecoverySource::kStaleReplica);
      // A copy that was complete, but never listed, has no timestamp.
      if (loss->second.stale_since == 0 && is_second_disk_lost_) return;
      ASSERT_NE(loss->second.stale_since, 0);
      EXPECT_THAT(list_stale_contents(shard, loss->second.stale_since),
                  testing::Contains(contents[0]));
    }
  }

  bool is_second_disk_lost_ = false;
  std::map<ShardId, LostShard> accepted_losses_;
};

// The parameter is the cluster version.
class LostShardSimulationTest : public testing::TestWithParam<uint32_t> {};

TEST_P(LostShardSimulationTest, LosesOnlyTheCommitsThatWereAccepted) {
  size_t loss_count = 0;
  size_t lossless_count = 0;
  for (uint64_t seed = 0; seed < 4 * get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    LostShardSimulation simulation(seed, GetParam());
    simulation.run_scenario();
    loss_count += simulation.get_loss_count();
    lossless_count += simulation.has_lossless_recovery() ? 1 : 0;
  }
  EXPECT_GT(loss_count, 0);
  EXPECT_GT(lossless_count, 0);
  fmt::print("{} accepted losses, and {} seeds with lossless recoveries\n", loss_count,
             lossless_count);
}

INSTANTIATE_TEST_SUITE_P(Versions, LostShardSimulationTest,
                         testing::Range(kSupportedVersions.min, kSupportedVersions.max + 1));

}  // namespace
}  // namespace mpp::simulation

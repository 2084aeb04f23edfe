// Recoveries from sources that are damaged, older than a split, or have forgotten transactions.

#include "engine/simulation/test_simulation.h"

namespace mpp::simulation {
namespace {

class RecoverySourceSimulation : public Simulation {
 public:
  using Simulation::Simulation;

  // One node loses its files while another is stopped, and nothing is committed. The intact disk
  // must prevail, whichever of the two was stopped, and without an operator.
  void run_damage_scenario() {
    run_steps(1000);
    check_convergence();
    has_disk_swaps_ = false;
    const auto stopped_node = static_cast<NodeIndex>(draw(kSimulatedNodeCount));
    const NodeIndex other_node = (stopped_node + 1 + draw(2)) % kSimulatedNodeCount;
    stop_node(stopped_node);
    while (get_primary().map.replicated_shard.find_replica(stopped_node) != nullptr) run_round();
    const NodeIndex damaged_node = draw(2) == 0 ? stopped_node : other_node;
    const NodeIndex third_node = kSimulatedNodeCount - stopped_node - other_node;
    const auto get_shard_id = [](const ReplicaRecord& record) { return record.replica.shard_id; };
    for (const Shard& shard : get_primary().map.shards) {
      const RemovedReplica* removed = shard.find_removed_replica(stopped_node);
      const ReplicaLocation* listed = shard.find_replica(other_node);
      if (removed == nullptr || listed == nullptr || shard.replicas.size() > 1) continue;
      // A copy that has read the files before the damage would leave it undetected.
      if (std::ranges::count(get_store(third_node).list_replicas(), shard.id, get_shard_id) > 0)
        continue;
      const ReplicaLocation location = damaged_node == stopped_node ? removed->location : *listed;
      cluster_.damaged_replicas[{damaged_node, {shard.id, location.replica_id}}] = draw(3) == 0;
    }
    damage_count_ = cluster_.damaged_replicas.size();
    if (damaged_node == stopped_node) {
      stop_node(other_node);
      run_rounds(draw(20));
    }
    cluster_.stopped_node.reset();
    recover_cluster(false);
    for (const Shard& shard : get_primary().map.shards) {
      for (const ReplicaLocation replica : shard.replicas) {
        EXPECT_FALSE(cluster_.damaged_replicas.contains(
            {replica.node_index, {shard.id, replica.replica_id}}));
      }
      EXPECT_EQ(read_leader(shard), get_expected_accounts(shard, take_snapshot()));
    }
  }

  // All nodes return with copies of their disks, whose outcomes the coordinator has forgotten.
  void run_old_disk_scenario() {
    has_disk_swaps_ = false;
    for (SimulatedNode& node : cluster_.nodes) {
      node.get_store().settle(kFirstGxid - 1, true);
      node.flush();
    }
    const size_t step_count = draw(2) * draw(1500);
    run_steps(step_count);
    std::vector<LossyDurableStore> old_disks;
    for (SimulatedNode& node : cluster_.nodes) old_disks.push_back(node.disk);
    run_steps(1000);
    check_convergence();
    // A real coordinator does this before it truncates pg_xact, so its successor detects the disks.
    get_primary().log_vote_numbers();
    cluster_.oldest_known_gxid = step_count == 0 ? kInvalidGxid : next_gxid_;
    for (NodeIndex index = 0; index < kSimulatedNodeCount; ++index) {
      cluster_.nodes[index].spare_disk = old_disks[index];
      swap_disks(index);
      prepared_count_ += get_store(index).get_participant().get_entries().size();
    }
    recover_cluster(true);
    const auto list_ids = [](const std::vector<Account>& accounts) {
      const auto ids = std::views::transform(accounts, &Account::id);
      return std::vector(ids.begin(), ids.end());
    };
    for (const Shard& shard : get_primary().map.shards) {
      const std::vector<Account> initial_accounts = get_expected_accounts(shard, {});
      EXPECT_EQ(list_ids(read_leader(shard)), list_ids(initial_accounts)) << "shard " << shard.id;
      EXPECT_TRUE(step_count > 0 || read_leader(shard) == initial_accounts);
    }
  }

  [[nodiscard]] size_t get_damage_count() const { return damage_count_; }
  [[nodiscard]] size_t get_prepared_count() const { return prepared_count_; }

 private:
  void run_rounds(size_t round_count) {
    for (size_t round = 0; round < round_count; ++round) run_round();
  }

  void stop_node(NodeIndex index) {
    cluster_.stopped_node = index;
    restart_node(index);
  }

  // The operator accepts the loss of commits, but never that of a whole shard.
  void recover_cluster(bool accepts_old_disks) {
    constexpr int kFaultRoundCount = 12;
    for (int round = 0, balanced_round_count = 0; balanced_round_count < 2 * kFaultRoundCount;
         ++round) {
      ASSERT_LT(round, 2000);
      if (round < kFaultRoundCount && draw(4) == 0) inject_fault(draw(kSimulatedNodeCount));
      run_round();
      ShardController& controller = get_primary().get_controller();
      const ControlSummary summary = controller.make_summary();
      for (const LostShard& plan : summary.lost_shards) {
        if (accepts_old_disks && plan.source != RecoverySource::kNone)
          controller.accept_data_loss(plan);
      }
      balanced_round_count = summary.unbalanced_shard_count == 0 ? balanced_round_count + 1 : 0;
    }
  }

  std::vector<Account> read_leader(const Shard& shard) {
    const auto table = capture(shard.id, shard.replicas[0], {.snapshot = take_snapshot()});
    return table ? list_accounts(*table) : std::vector<Account>();
  }

  size_t damage_count_ = 0;
  size_t prepared_count_ = 0;
};

TEST(RecoverySourceSimulationTest, DamagedReplicaNeverOverwritesAnIntactOne) {
  size_t damage_count = 0;
  for (uint64_t seed = 0; seed < 3 * get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RecoverySourceSimulation simulation(seed);
    simulation.run_damage_scenario();
    damage_count += simulation.get_damage_count();
  }
  EXPECT_GT(damage_count, get_seed_count());
}

TEST(RecoverySourceSimulationTest, OldDisksSupplyAllTheirRows) {
  size_t prepared_count = 0;
  for (uint64_t seed = 0; seed < 4 * get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RecoverySourceSimulation simulation(seed);
    simulation.run_old_disk_scenario();
    prepared_count += simulation.get_prepared_count();
  }
  EXPECT_GT(prepared_count, 0);
}

}  // namespace
}  // namespace mpp::simulation

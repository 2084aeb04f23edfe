#pragma once

// A seeded, single-threaded simulation of commit, replication and cleanup. Model sessions and the
// production ShardController drive the production stores, row locks, write sets, copies, splits and
// merges through delayed, reordered, repeated and lost messages, crashes, old and empty disks, and
// promotions after which the old coordinator goes on. Every read is compared with the model's
// history.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "common/cluster_version.h"
#include "engine/replication/segment_adoption.h"
#include "engine/simulation/test_transactions.h"

namespace mpp::simulation {

struct Reader {
  DistributedSnapshot snapshot;
  // Read after the snapshot was taken.
  ShardMap map;
  bool is_registered;
};

// Returns the layout of an upgraded cluster, whose shards the controller splits and copies.
inline ClusterLayout make_unsplit_layout() {
  ClusterLayout layout{.map = make_initial_shard_map(kSimulatedNodeCount, 1)};
  for (const Shard& shard : layout.map.shards) {
    layout.targets.push_back({shard.get_leader_node()});
    layout.bucket_ranges.push_back(shard.buckets);
  }
  return layout;
}

class Simulation : protected SimulatedTransactions {
 public:
  explicit Simulation(uint64_t seed, uint32_t cluster_version = kSupportedVersions.max)
      : SimulatedTransactions(seed) {
    schema_.distribution_columns = {1};
    cluster_.layout =
        seed % 4 == 0 ? make_unsplit_layout()
                      : make_initial_layout(std::vector<AllocationNode>(kSimulatedNodeCount), 2);
    cluster_.layout.cluster_version = cluster_version;
    cluster_.send_outcome = [this](NodeIndex index, Gxid gxid) { send_outcome(index, gxid); };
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

  // Ends a rolling upgrade. The step is lost if the coordinator is replaced before it is stored.
  void raise_cluster_version() {
    get_primary().get_controller().raise_cluster_version(kSupportedVersions.max);
  }

  [[nodiscard]] size_t get_commit_count() const { return committed_.size(); }
  [[nodiscard]] size_t get_map_change_count() const { return cluster_.layout.map.version - 1; }

 protected:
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

  void run_steps(size_t step_count) {
    for (size_t step = 0; step < step_count && !testing::Test::HasFailure(); ++step) run_step();
  }

  void run_round() {
    for (NodeIndex index = 0; index < kSimulatedNodeCount; ++index) {
      get_primary().connect_node(index);
      run_controllers(index);
      publish_snapshots(index);
      while (network_.deliver_message()) continue;
      cluster_.nodes[index].flush();
    }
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

  uint64_t last_incarnation_ = 0;
  bool has_disk_swaps_ = true;
  std::set<NodeIndex> swapped_nodes_;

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

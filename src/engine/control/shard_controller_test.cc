#include "engine/control/shard_controller.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace mpp {
namespace {

using namespace std::chrono_literals;

// A model of nodes, commits and a slow network around the real controller. A replica's content is
// the number of the last commit that it has. Every step checks that each listed replica is current.
class ModelCluster final : public ControlEnvironment {
 public:
  struct Replica {
    ReplicaStatus status;
    int last_commit = 0;
    // What a split reports, unless the table counts as round-robin.
    std::vector<uint64_t> row_digests = {1, 2};
  };

  struct Node {
    NodeConnection connection{.is_up = true};
    // The node answers nothing, although its connection has not timed out yet.
    bool is_silent = false;
    std::map<ShardId, Replica> replicas;
    uint64_t free_disk_bytes = 1;
  };

  ModelCluster(size_t node_count, size_t copy_count, uint32_t seed = 1)
      : layout(make_initial_layout(std::vector<AllocationNode>(node_count), copy_count)),
        nodes(node_count),
        options{.nodes = std::vector<ClusterNode>(node_count), .copy_count = copy_count},
        generator(seed) {
    for (const Shard& shard : list_shards()) {
      for (const ReplicaLocation replica : shard.replicas)
        install_replica(replica.node_index, shard.get_leader_replica(), 0);
    }
    controller.emplace(*this, layout, options);
    run_for(1s);
  }

  [[nodiscard]] std::vector<Shard> list_shards() const {
    std::vector<Shard> shards = layout.map.shards;
    shards.push_back(layout.map.replicated_shard);
    return shards;
  }

  [[nodiscard]] size_t count_replicas(NodeIndex node_index) const {
    return std::ranges::count_if(layout.map.shards, [&](const Shard& shard) {
      return shard.find_replica(node_index) != nullptr;
    });
  }

  void stop_node(NodeIndex node_index, bool has_timed_out = false) {
    Node& node = nodes[node_index];
    node.connection = {.generation = node.connection.generation + 1,
                       .has_timed_out = has_timed_out,
                       .has_invalid_disk = node.connection.has_invalid_disk};
    node.is_silent = false;
  }

  void start_node(NodeIndex node_index) {
    NodeConnection& connection = nodes[node_index].connection;
    connection.is_up = !connection.has_invalid_disk;
  }

  void start_with_empty_disk(NodeIndex node_index) {
    stop_node(node_index);
    nodes[node_index].replicas.clear();
    nodes[node_index].connection.has_invalid_disk = true;
  }

  void run_for(ControlTime duration) {
    for (const ControlTime end = now_ + duration; now_ < end && !testing::Test::HasFailure();
         now_ += 100ms) {
      for (Request& request : std::exchange(requests_, {})) deliver_request(std::move(request));
      controller->run_step(now_);
      for (NodeIndex index = 0; index < options.nodes.size(); ++index) {
        NodeConnection& connection = nodes[index].connection;
        if (connection.has_invalid_disk && controller->may_invalidate_replicas(index)) {
          connection = {.is_up = true, .generation = connection.generation};
        }
      }
      if (!has_commits) continue;
      for (const Shard& shard : list_shards()) check_and_commit(shard);
    }
  }

  [[nodiscard]] size_t count_leaderships(NodeIndex node_index) const {
    return std::ranges::count(layout.map.shards, node_index, &Shard::get_leader_node);
  }

  void run_with_all_copies(ControlTime duration) {
    for (ControlTime elapsed{}; elapsed < duration; elapsed += 100ms) {
      run_for(100ms);
      for (const Shard& shard : list_shards()) ASSERT_GE(shard.replicas.size(), options.copy_count);
    }
  }

  // Also checks that no shard loses a copy.
  void pause_node(NodeIndex node_index, ControlTime duration) {
    Node& node = nodes[node_index];
    node.is_silent = true;
    for (ControlTime elapsed{}; elapsed < duration; elapsed += 500ms) {
      node.connection.flush_latency = elapsed;
      run_with_all_copies(500ms);
    }
    node.is_silent = false;
    node.connection.flush_latency = {};
  }

  void expect_balanced() {
    const ControlSummary summary = controller->make_summary();
    EXPECT_EQ(summary.unbalanced_shard_count, 0) << summary.last_error;
    for (const ReplicaSummary& replica : summary.replicas) {
      EXPECT_EQ(replica.state, ReplicaState::kSynchronized);
      EXPECT_FALSE(options.nodes[replica.node_index].is_drained);
    }
    for (const Shard& shard : layout.map.shards)
      EXPECT_EQ(shard.replicas.size(), options.copy_count);
  }

  NodeConnection get_connection(NodeIndex node_index) override {
    return nodes[node_index].connection;
  }

  uint64_t send_request(NodeIndex node_index, uint32_t generation,
                        ReplicaRequest request) override {
    if (const auto* copy = std::get_if<CopyReplica>(&request)) {
      EXPECT_LE(copy->replica.replica_id, layout.map.version);
      EXPECT_EQ(layout.map.find_shard(copy->replica.shard_id)->find_replica(node_index), nullptr);
    }
    requests_.push_back({node_index, generation, ++last_request_id_, std::move(request)});
    return last_request_id_;
  }

  void write_layout(const ClusterLayout& next) override {
    EXPECT_GT(next.map.version, layout.map.version);
  }

  bool try_publish_layout(const ClusterLayout& next) override {
    if (is_standby_stalled || generator() % 2 == 0) return false;
    layout = next;
    return true;
  }

  bool try_acquire_lock(ShardLockKind kind, ShardId shard_id, bool is_deferrable) override {
    if (has_open_writer && kind == ShardLockKind::kWrite) {
      if (!is_deferrable) blocked_write_times.insert(now_);
      return false;
    }
    if (generator() % 4 != 0) locks.emplace(kind, shard_id);
    return locks.contains({kind, shard_id});
  }

  void release_lock(ShardLockKind kind, ShardId shard_id) override {
    locks.erase({kind, shard_id});
  }
  ControlTime get_transaction_duration() override { return {}; }
  bool is_outcome_forgotten(Gxid /*gxid*/) override { return false; }
  Gxid try_assign_fence_gxid() override { return 1; }
  void log_event(const std::string& /*message*/) override {}

  ClusterLayout layout;
  std::vector<Node> nodes;
  ControlOptions options;
  std::mt19937 generator;
  std::set<std::pair<ShardLockKind, ShardId>> locks;
  bool is_standby_stalled = false;
  bool has_commits = true;
  // One transaction holds the write locks of all shards.
  bool has_open_writer = false;
  // The steps in which new writers have waited for that transaction.
  std::set<ControlTime> blocked_write_times;
  // The copies to a node that had no files of the shard.
  int full_copy_count = 0;
  std::map<NodeIndex, int> copy_counts_by_source;
  std::optional<ShardController> controller;

 private:
  struct Request {
    NodeIndex node_index;
    uint32_t generation;
    uint64_t id;
    ReplicaRequest body;
  };

  void install_replica(NodeIndex node_index, ShardReplica replica, int last_commit) {
    Replica& stored = nodes[node_index].replicas[replica.shard_id];
    if (stored.status.replica.replica_id < replica.replica_id)
      stored = {{replica, true}, last_commit};
  }

  Replica* find_replica(NodeIndex node_index, ShardReplica replica) {
    const auto stored = nodes[node_index].replicas.find(replica.shard_id);
    const bool is_found =
        stored != nodes[node_index].replicas.end() && stored->second.status.replica == replica;
    return is_found ? &stored->second : nullptr;
  }

  ReplicaReply execute_request(NodeIndex node_index, const ReplicaRequest& request) {
    Node& node = nodes[node_index];
    if (const auto* copy = std::get_if<CopyReplica>(&request)) {
      const Replica* source =
          find_replica(copy->source.node_index, {copy->replica.shard_id, copy->source.replica_id});
      if (source == nullptr || source->status.is_damaged)
        return ErrorInfo{.message = "the source is unusable"};
      if (!copy->is_last_round) return ReplicaBuildReply{.byte_count = generator() % 2'000'000};
      ++copy_counts_by_source[copy->source.node_index];
      full_copy_count += node.replicas.contains(copy->replica.shard_id) ? 0 : 1;
      install_replica(node_index, copy->replica, source->last_commit);
      return ReplicaBuildReply{};
    }
    if (const auto* split = std::get_if<SplitReplica>(&request)) {
      const Replica* source = find_replica(node_index, split->source);
      if (source == nullptr || source->status.is_damaged)
        return ErrorInfo{.message = "the source is unusable"};
      for (const SplitPart& part : split->parts) {
        if (split->is_last_round) install_replica(node_index, part.replica, source->last_commit);
      }
      TableDivision division{7, !split->round_robin_storage_ids.empty(), source->row_digests};
      if (division.is_round_robin) std::ranges::sort(division.row_digests);
      return ReplicaBuildReply{.divisions = {division}};
    }
    if (const auto* recovery = std::get_if<RecoverReplica>(&request)) {
      const Replica* source =
          find_replica(node_index, {recovery->replica.shard_id, recovery->source_replica_id});
      if (source == nullptr) return ErrorInfo{.message = "the source is unusable"};
      install_replica(node_index, recovery->replica, source->last_commit);
      return ReplicaBuildReply{};
    }
    if (const auto* drop = std::get_if<DropReplica>(&request)) {
      std::erase_if(node.replicas, [&](const auto& entry) {
        return entry.first == drop->replica.shard_id &&
               entry.second.status.replica <= drop->replica;
      });
      return {};
    }
    ListReplicasReply report{.free_disk_bytes = node.free_disk_bytes};
    for (const auto& [shard_id, replica] : node.replicas) report.replicas.push_back(replica.status);
    return report;
  }

  void deliver_request(Request request) {
    const Node& node = nodes[request.node_index];
    if (!node.connection.is_up || node.connection.generation != request.generation) return;
    if (node.is_silent || generator() % 3 == 0) return requests_.push_back(std::move(request));
    controller->handle_reply(request.node_index, request.id,
                             execute_request(request.node_index, request.body));
  }

  void check_and_commit(const Shard& shard) {
    // The parts of a split inherit the entry of the shard that had their first bucket.
    const uint32_t key = shard.id == kReplicatedShardId ? kBucketCount : shard.buckets.begin;
    for (const uint32_t bucket : {key, shard.buckets.end}) {
      last_commits_.emplace(bucket, std::prev(last_commits_.upper_bound(bucket))->second);
    }
    std::vector<Replica*> voters;
    for (const ReplicaLocation location : shard.replicas) {
      if (!nodes[location.node_index].connection.is_up) continue;
      voters.push_back(find_replica(location.node_index, {shard.id, location.replica_id}));
      ASSERT_NE(voters.back(), nullptr) << "shard " << shard.id;
      ASSERT_EQ(voters.back()->last_commit, last_commits_[key]) << "shard " << shard.id;
    }
    if (voters.size() < shard.replicas.size() ||
        locks.contains({ShardLockKind::kWrite, shard.id}) ||
        locks.contains({ShardLockKind::kCommit, shard.id})) {
      return;
    }
    if (const RemovedReplica* removed = shard.find_current_removed_replica()) {
      controller->try_mark_stale(shard.id, removed->location, 1);
      return;
    }
    ++last_commits_[key];
    for (Replica* voter : voters) ++voter->last_commit;
  }

  ControlTime now_{};
  std::vector<Request> requests_;
  uint64_t last_request_id_ = 0;
  // By first bucket; kBucketCount stands for the replicated shard.
  std::map<uint32_t, int> last_commits_ = {{0, 0}, {kBucketCount, 0}};
};

TEST(ShardControllerTest, LostNodeIsRemovedAndLaterReplaced) {
  ModelCluster cluster(8, 2);
  cluster.stop_node(3);
  cluster.run_for(1500ms);
  EXPECT_EQ(cluster.count_replicas(3), 8);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.count_replicas(3), 0);
  cluster.run_for(50s);
  EXPECT_EQ(cluster.full_copy_count, 0);
  cluster.run_for(30s);
  EXPECT_EQ(cluster.full_copy_count, 8);
  cluster.expect_balanced();

  cluster.start_node(3);
  cluster.run_for(40s);
  EXPECT_EQ(cluster.count_replicas(3), 8);
  cluster.expect_balanced();
}

TEST(ShardControllerTest, NodeThatIsLostBeforeItsRemovalIsReplaced) {
  ModelCluster cluster(4, 2);
  // This postpones the removal beyond the repair delay.
  cluster.stop_node(3);
  cluster.nodes[3].connection.is_needed_for_quorum = true;
  cluster.run_for(70s);
  ASSERT_EQ(cluster.count_replicas(3), 8);
  cluster.nodes[3].connection.is_needed_for_quorum = false;
  cluster.run_for(40s);
  EXPECT_EQ(cluster.count_replicas(3), 0);
  cluster.expect_balanced();
}

TEST(ShardControllerTest, SlowNodesAreReplacedUntilTheyRecover) {
  ModelCluster cluster(8, 2);
  for (ModelCluster::Node& node : cluster.nodes) node.connection.flush_latency = 400ms;
  cluster.run_for(20s);
  EXPECT_EQ(cluster.count_replicas(1), 8);
  for (const NodeIndex index : {0, 3, 4, 5, 6, 7})
    cluster.nodes[index].connection.flush_latency = 5ms;
  cluster.run_with_all_copies(10s);
  EXPECT_EQ(cluster.count_leaderships(1), 0);
  cluster.run_with_all_copies(15s);
  EXPECT_EQ(cluster.count_replicas(1), 0);
  EXPECT_EQ(cluster.count_replicas(2), 0);
  // The two nodes had 16 replicas, and are evicted one after the other, so the plan changes twice.
  EXPECT_EQ(cluster.full_copy_count, 18);
  for (ModelCluster::Node& node : cluster.nodes) node.connection.flush_latency = 5ms;
  cluster.run_with_all_copies(60s);
  EXPECT_EQ(cluster.count_replicas(1), 8);
  EXPECT_EQ(cluster.full_copy_count, 18 + 16);
  cluster.expect_balanced();
}

TEST(ShardControllerTest, SlowNodeLosesItsReplicasOnlyIfItRemainsSlow) {
  ModelCluster cluster(8, 2);
  cluster.options.slow_node_delay = 60s;
  ASSERT_TRUE(cluster.controller->try_set_options(cluster.options));
  // The later evictions outlast the repair delay.
  for (int count = 0; count < 4; ++count) {
    cluster.nodes[1].connection.flush_latency = 400ms;
    cluster.run_with_all_copies(50s);
    EXPECT_EQ(cluster.count_leaderships(1), 0);
    cluster.nodes[1].connection.flush_latency = 5ms;
    cluster.run_with_all_copies(250s);
    cluster.expect_balanced();
  }
  EXPECT_TRUE(cluster.copy_counts_by_source.empty());
  cluster.nodes[1].connection.flush_latency = 400ms;
  cluster.run_with_all_copies(80s);
  EXPECT_EQ(cluster.count_replicas(1), 0);
}

TEST(ShardControllerTest, RepeatedPausesMoveReplicasOnlyIfTheyContinue) {
  ModelCluster cluster(4, 2);
  cluster.options.slow_node_delay = 60s;
  ASSERT_TRUE(cluster.controller->try_set_options(cluster.options));
  for (int count = 0; count < 10; ++count) {
    EXPECT_TRUE(count > 7 || cluster.count_replicas(1) == 8) << "count=" << count;
    cluster.pause_node(1, 3s);
    cluster.run_with_all_copies(7s);
  }
  EXPECT_EQ(cluster.count_replicas(1), 0);
}

TEST(ShardControllerTest, OpenWriterKeepsItsLeaderUntilAPartitionHasLasted) {
  ModelCluster cluster(4, 2);
  cluster.has_open_writer = true;
  NodeConnection& connection = cluster.nodes[0].connection;
  for (const ControlTime duration : {3s, 9s, 9s, 11s}) {
    EXPECT_EQ(cluster.count_leaderships(0), 4);
    connection.is_partitioned = connection.is_partition_suspected = true;
    cluster.run_with_all_copies(duration);
    connection.is_partitioned = connection.is_partition_suspected = false;
    cluster.run_with_all_copies(5s);
  }
  EXPECT_EQ(cluster.count_leaderships(0), 0);
}

TEST(ShardControllerTest, SilenceDoesNotCountAsAHangingDisk) {
  ModelCluster cluster(4, 2);
  NodeConnection& connection = cluster.nodes[0].connection;
  connection.is_silent = true;
  cluster.pause_node(0, 6500ms);
  connection.is_silent = false;
  connection.flush_latency = 6500ms;
  cluster.run_with_all_copies(1s);
  connection.flush_latency = 5ms;
  cluster.run_with_all_copies(1s);
  connection.flush_latency = 6s;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.count_replicas(0), 0);
}

TEST(ShardControllerTest, SlowNodeKeepsTheReplicasThatNoOtherNodeCanTake) {
  ModelCluster cluster(4, 2);
  for (const NodeIndex index : {1, 2, 3}) cluster.options.nodes[index].zone = "west";
  cluster.controller->try_set_options(cluster.options);
  cluster.run_for(60s);
  cluster.nodes[0].connection.flush_latency = 400ms;
  cluster.run_with_all_copies(100s);
  EXPECT_EQ(cluster.count_replicas(0), 16);
  EXPECT_EQ(cluster.count_leaderships(0), 0);
}

TEST(ShardControllerTest, SlowNodesWithoutACommonShardAreEvictedTogether) {
  ModelCluster cluster(16, 2);
  cluster.stop_node(12);
  for (const NodeIndex index : {0, 6, 11}) cluster.nodes[index].connection.flush_latency = 400ms;
  cluster.run_for(25s);
  EXPECT_EQ(cluster.count_replicas(0) + cluster.count_replicas(6), 0);
  // It shares shards with the stopped node, so it is not evicted, and gets one replacement too.
  EXPECT_EQ(cluster.count_replicas(11), 9);
}

TEST(ShardControllerTest, PartitionedNodesAreEvictedTogetherAndReturnSoon) {
  ModelCluster cluster(6, 3);
  for (const NodeIndex index : {0, 1}) {
    cluster.nodes[index].connection.is_partitioned = true;
    cluster.nodes[index].connection.is_partition_suspected = true;
  }
  cluster.run_with_all_copies(4s);
  EXPECT_EQ(cluster.count_leaderships(0) + cluster.count_leaderships(1), 0);

  // Node 0 loses only its replicas of the shards whose leader it cannot reach.
  const ShardMap map = cluster.layout.map;
  const NodeIndex peer = map.shards[0].get_leader_node();
  cluster.controller->report_missing_vote(map.shards[0].id, *map.shards[0].find_replica(0));
  cluster.run_for(3s);
  for (const Shard& shard : map.shards) {
    const bool is_removed = shard.get_leader_node() == peer && shard.find_replica(0) != nullptr;
    EXPECT_EQ(cluster.layout.map.find_shard(shard.id)->replicas.size(), is_removed ? 2 : 3);
  }
  for (const NodeIndex index : {0, 1}) cluster.nodes[index].connection = {.is_up = true};
  cluster.run_for(25s);
  cluster.expect_balanced();
}

TEST(ShardControllerTest, OneMissingVoteAppliesToAllShardsOfTwoPartitionedNodes) {
  ModelCluster cluster(2, 2);
  const auto set_partitioned = [&](bool is_partitioned) {
    NodeConnection& connection = cluster.nodes[0].connection;
    connection.is_partitioned = connection.is_partition_suspected = is_partitioned;
  };
  set_partitioned(true);
  cluster.run_with_all_copies(5s);

  const Shard shard = cluster.layout.map.shards[0];
  cluster.controller->report_missing_vote(shard.id, shard.replicas[1]);
  for (int step = 0; step < 30 && cluster.count_replicas(0) > 0; ++step) cluster.run_for(100ms);
  EXPECT_EQ(cluster.count_replicas(0), 0);
  set_partitioned(false);
  cluster.run_for(25s);
  cluster.expect_balanced();
}

TEST(ShardControllerTest, PartitionedNodeLosesItsLeadershipsWithoutASpareNode) {
  for (const auto [node_count, copy_count] : {std::pair(2, 2), {3, 3}, {3, 2}}) {
    SCOPED_TRACE(testing::Message() << node_count << " nodes, " << copy_count << " copies");
    ModelCluster cluster(node_count, copy_count);
    if (node_count > copy_count) {
      cluster.stop_node(2);
      cluster.run_for(120s);
    }
    NodeConnection& connection = cluster.nodes[0].connection;
    connection.is_partitioned = connection.is_partition_suspected = true;
    cluster.run_with_all_copies(5s);
    EXPECT_EQ(cluster.count_leaderships(0), 0);

    const Shard shard = cluster.layout.map.shards[0];
    cluster.controller->report_missing_vote(shard.id, *shard.find_replica(0));
    cluster.run_for(20s);
    for (const Shard& other : cluster.layout.map.shards) {
      EXPECT_EQ(other.find_replica(0) == nullptr,
                other.get_leader_node() == shard.get_leader_node());
    }
    connection.is_partitioned = connection.is_partition_suspected = false;
    cluster.run_for(25s);
    cluster.expect_balanced();
  }
}

TEST(ShardControllerTest, ZeroSlowFlushLatencyEvictsOnlyPartitionedNodes) {
  ModelCluster cluster(4, 2);
  cluster.options.slow_flush_latency = {};
  ASSERT_TRUE(cluster.controller->try_set_options(cluster.options));
  NodeConnection& connection = cluster.nodes[0].connection;
  connection.has_slow_network = true;
  cluster.run_with_all_copies(60s);
  cluster.expect_balanced();

  connection.is_partitioned = connection.is_partition_suspected = true;
  cluster.run_with_all_copies(5s);
  EXPECT_EQ(cluster.count_leaderships(0), 0);

  connection.is_partitioned = connection.is_partition_suspected = false;
  cluster.run_with_all_copies(25s);
  cluster.expect_balanced();
}

TEST(ShardControllerTest, SlowNetworkVerdictFromACatchUpEvictsNoNode) {
  ModelCluster cluster(8, 2);
  cluster.stop_node(3);
  cluster.run_for(5s);
  cluster.start_node(3);
  cluster.nodes[3].connection.has_slow_network = true;
  cluster.run_for(35s);
  cluster.expect_balanced();
  cluster.run_for(40s);
  EXPECT_EQ(cluster.count_replicas(3), 0);
}

TEST(ShardControllerTest, PromotedCoordinatorRemovesAbsentNodesAfterTheUsualDelay) {
  for (const bool is_promoted : {false, true}) {
    ModelCluster cluster(8, 2);
    cluster.stop_node(3);
    cluster.controller.emplace(cluster, cluster.layout, cluster.options);
    if (is_promoted) cluster.controller->skip_recovery_delay();
    cluster.run_for(4s);
    EXPECT_EQ(cluster.count_replicas(3), is_promoted ? 0 : 8);
  }
}

TEST(ShardControllerTest, HangingDiskIsRemovedUnlessAllDisksHang) {
  ModelCluster cluster(2, 2);
  for (ModelCluster::Node& node : cluster.nodes) node.connection.flush_latency = 6s;
  cluster.run_for(5s);
  EXPECT_EQ(cluster.count_replicas(0) + cluster.count_replicas(1), 16);
  cluster.nodes[1].connection.flush_latency = 5ms;
  cluster.run_for(2s);
  EXPECT_EQ(cluster.count_replicas(0), 0);
}

TEST(ShardControllerTest, HangingDiskIsRemovedAmongSlowOnesButTheSlowestIsNot) {
  for (uint32_t seed = 0; seed < 10; ++seed) {
    ModelCluster cluster(4, 2, seed);
    for (ModelCluster::Node& node : cluster.nodes) node.connection.flush_latency = 600ms;
    cluster.nodes[1].connection.flush_latency = 6s;
    cluster.run_with_all_copies(20s);
    for (const NodeIndex index : {0, 2, 3}) cluster.nodes[index].connection.flush_latency = 150ms;
    cluster.run_for(4s);
    EXPECT_EQ(cluster.count_replicas(1), 0) << "seed " << seed;
  }
}

TEST(ShardControllerTest, RepeatedPausesEvictANodeWithAGrowingReadmissionDelay) {
  for (uint32_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ModelCluster cluster(4, 2, seed);
    for (int count = 0; count < 4; ++count) {
      cluster.pause_node(1, 3s);
      cluster.run_with_all_copies(15s);
      cluster.expect_balanced();
    }
    for (const ControlTime min_readmission_delay : {25s, 55s}) {
      for (int count = 0; count < 10; ++count) {
        cluster.pause_node(1, 3s);
        cluster.run_with_all_copies(1s);
      }
      EXPECT_EQ(cluster.count_replicas(1), 0);
      cluster.run_with_all_copies(min_readmission_delay);
      EXPECT_EQ(cluster.count_replicas(1), 0);
      cluster.run_with_all_copies(40s);
      cluster.expect_balanced();
    }
  }
}

TEST(ShardControllerTest, PlannedStopBesideAnOpenWriterBlocksTheOthersOnlyOnce) {
  for (uint32_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ModelCluster cluster(4, 2, seed);
    cluster.has_open_writer = true;
    cluster.nodes[1].connection.is_stopping = true;
    cluster.run_for(30s);
    EXPECT_EQ(cluster.count_leaderships(1), 4);
    EXPECT_LE(cluster.blocked_write_times.size(), 10);
    cluster.has_open_writer = false;
    cluster.run_for(5s);
    EXPECT_EQ(cluster.count_replicas(1), 0);
  }
}

TEST(ShardControllerTest, NoReplicaIsRemovedInFavorOfASilentOne) {
  enum class Event : uint8_t { kStop, kDamage, kHangingDisk, kPartition };
  for (const Event event : {Event::kStop, Event::kDamage, Event::kHangingDisk, Event::kPartition}) {
    for (const size_t survivor_index : {0, 1}) {
      ModelCluster cluster(4, 2);
      const Shard shard = cluster.layout.map.shards[0];
      const ReplicaLocation survivor = shard.replicas[survivor_index];
      const ReplicaLocation lost = shard.replicas[1 - survivor_index];
      cluster.nodes[lost.node_index].is_silent = true;
      ModelCluster::Node& node = cluster.nodes[survivor.node_index];
      node.connection.is_stopping = event == Event::kStop;
      node.replicas.at(shard.id).status.is_damaged = event == Event::kDamage;
      if (event == Event::kHangingDisk) node.connection.flush_latency = 6s;
      if (event == Event::kPartition) {
        node.connection.is_partition_suspected = true;
        cluster.controller->report_missing_vote(shard.id, shard.replicas[1]);
      }
      cluster.run_for(4s);
      cluster.stop_node(lost.node_index, true);
      cluster.run_for(4s);
      EXPECT_EQ(cluster.layout.map.shards[0].replicas, std::vector{survivor})
          << "event " << static_cast<int>(event) << ", survivor_index " << survivor_index;
    }
  }
}

TEST(ShardControllerTest, CutOffCoordinatorRemovesNothing) {
  ModelCluster cluster(8, 2);
  cluster.controller->skip_recovery_delay();
  const ShardMap map = cluster.layout.map;
  for (ModelCluster::Node& node : cluster.nodes) node.is_silent = true;
  for (NodeIndex index = 0; index < 8; ++index) {
    cluster.stop_node(index, true);
    cluster.run_for(200ms);
  }
  cluster.run_for(10s);
  for (NodeIndex index = 0; index < 8; ++index) {
    cluster.start_node(index);
    cluster.run_for(1500ms);
  }
  EXPECT_EQ(cluster.layout.map, map);
}

TEST(ShardControllerTest, MinorityEventuallyContinuesButKeepsLastReplicas) {
  ModelCluster cluster(5, 2);
  for (const NodeIndex index : {0, 1, 2}) cluster.stop_node(index);
  cluster.run_for(40s);
  for (const Shard& shard : cluster.layout.map.shards) {
    const bool has_survivor = shard.find_replica(3) != nullptr || shard.find_replica(4) != nullptr;
    const auto lost_count = std::ranges::count_if(
        shard.replicas, [](ReplicaLocation replica) { return replica.node_index < 3; });
    EXPECT_EQ(lost_count, has_survivor ? 0 : 2);
  }
}

TEST(ShardControllerTest, FollowerOfSilentLeaderIsNotRemovedForItsMissingVote) {
  ModelCluster cluster(3, 2);
  const Shard shard = cluster.layout.map.shards[0];
  cluster.nodes[shard.get_leader_node()].is_silent = true;
  cluster.controller->report_missing_vote(shard.id, shard.replicas[1]);
  cluster.run_for(1s);
  cluster.stop_node(shard.get_leader_node(), true);
  cluster.run_for(2s);
  EXPECT_EQ(cluster.layout.map.shards[0].replicas, std::vector{shard.replicas[1]});
  EXPECT_GT(cluster.layout.map.shards[0].leader_epoch, shard.leader_epoch);
}

TEST(ShardControllerTest, MissingVoteIsForgottenWhenTheLeaderIsDisconnected) {
  ModelCluster cluster(3, 2);
  const Shard shard = cluster.layout.map.shards[0];
  cluster.controller->report_missing_vote(shard.id, shard.replicas[1]);
  for (const ReplicaLocation replica : shard.replicas) cluster.stop_node(replica.node_index);
  cluster.run_for(200ms);
  for (const ReplicaLocation replica : shard.replicas) cluster.start_node(replica.node_index);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.layout.map.shards[0].replicas, shard.replicas);
}

TEST(ShardControllerTest, MissingVoteReplacesALeaderOnTheAvoidedSideOfAPartition) {
  ModelCluster cluster(4, 2);
  const Shard shard = cluster.layout.map.shards[0];
  cluster.nodes[shard.get_leader_node()].connection.is_partition_suspected = true;
  cluster.controller->report_missing_vote(shard.id, shard.replicas[1]);
  for (int step = 0; step < 15 && cluster.layout.map.shards[0].replicas == shard.replicas; ++step)
    cluster.run_for(100ms);
  EXPECT_EQ(cluster.layout.map.shards[0].replicas, std::vector{shard.replicas[1]});
}

TEST(ShardControllerTest, ShardsStayOnOneSideWhenTheAvoidedSideOfAPartitionChanges) {
  ModelCluster cluster(4, 2);
  const auto avoid_side = [&](NodeIndex parity) {
    for (NodeIndex index = 0; index < 4; ++index) {
      NodeConnection& connection = cluster.nodes[index].connection;
      connection.is_partitioned = connection.is_partition_suspected = index % 2 == parity;
    }
  };
  for (NodeIndex index = 0; index < 4; ++index)
    cluster.options.nodes[index].zone = index % 2 == 0 ? "east" : "west";
  cluster.controller->try_set_options(cluster.options);
  cluster.run_for(60s);
  avoid_side(1);
  cluster.run_for(4s);
  ASSERT_EQ(cluster.count_leaderships(1) + cluster.count_leaderships(3), 0);
  // The western nodes stay evicted for 3 s more.
  avoid_side(0);
  for (const Shard& shard : cluster.layout.map.shards)
    cluster.controller->report_missing_vote(shard.id, shard.replicas[1]);
  cluster.run_for(1500ms);
  EXPECT_EQ(cluster.count_replicas(1) + cluster.count_replicas(3), 16);
}

TEST(ShardControllerTest, EvictedNodeTakesOverFromAStoppingOne) {
  ModelCluster cluster(4, 2);
  cluster.nodes[1].connection.flush_latency = 900ms;
  cluster.run_for(25s);
  ASSERT_EQ(cluster.count_replicas(1), 0);
  cluster.nodes[0].connection.is_stopping = true;
  cluster.run_for(20s);
  EXPECT_EQ(cluster.count_replicas(0), 0);
}

TEST(ShardControllerTest, DrainedNodeKeepsTheReplicatedShardWhileItLeads) {
  ModelCluster cluster(4, 2);
  cluster.options.nodes[3].is_drained = true;
  cluster.controller->try_set_options(cluster.options);
  for (int step = 0; step < 400; ++step) {
    cluster.run_for(100ms);
    const ShardMap& map = cluster.layout.map;
    for (const Shard& shard : map.shards) {
      ASSERT_NE(map.replicated_shard.find_replica(shard.get_leader_node()), nullptr);
    }
  }
  cluster.expect_balanced();
}

TEST(ShardControllerTest, NothingIsDroppedOrCopiedBeforeTheStandbyHasTheMap) {
  ModelCluster cluster(3, 2);
  cluster.is_standby_stalled = true;
  cluster.options.nodes[0].is_drained = true;
  cluster.controller->try_set_options(cluster.options);
  cluster.run_for(100s);
  EXPECT_EQ(cluster.nodes[0].replicas.size(), 9);
  EXPECT_EQ(cluster.full_copy_count, 0);
  cluster.is_standby_stalled = false;
  cluster.run_for(40s);
  EXPECT_TRUE(cluster.nodes[0].replicas.empty());
}

TEST(ShardControllerTest, SplitIsPublishedOnlyIfAllReplicasHaveTheSameParts) {
  ModelCluster cluster(2, 2);
  cluster.nodes[0].replicas.at(0).row_digests = {2, 1};
  cluster.nodes[0].replicas.at(1).row_digests = {1, 3};
  cluster.nodes.emplace_back();
  cluster.options.nodes.emplace_back();
  cluster.controller->try_set_options(cluster.options);
  cluster.run_for(100s);
  EXPECT_EQ(cluster.layout.map.find_shard(0), nullptr);
  EXPECT_NE(cluster.layout.map.find_shard(1), nullptr);
  EXPECT_NE(cluster.controller->make_summary().last_error.find("storage ids 7"), std::string::npos);
}

TEST(ShardControllerTest, CopyPrefersTheSourceWithTheLaterRelease) {
  ModelCluster cluster(2, 2);
  cluster.nodes[1].connection.max_cluster_version = 7;
  cluster.nodes.emplace_back();
  cluster.options.nodes.emplace_back();
  cluster.controller->try_set_options(cluster.options);
  cluster.run_for(100s);
  EXPECT_EQ(cluster.controller->make_summary().unbalanced_shard_count, 0);
  // The other node may report a new part first.
  EXPECT_LT(4 * cluster.copy_counts_by_source[0], cluster.copy_counts_by_source[1]);
}

// Returns the highest number of concurrent jobs while a second node is added to one.
uint32_t count_concurrent_splits(uint64_t free_disk_bytes) {
  ModelCluster cluster(1, 1);
  for (auto& [shard_id, replica] : cluster.nodes[0].replicas)
    replica.status.byte_count = shard_id == kReplicatedShardId ? 0 : 100;
  cluster.nodes[0].free_disk_bytes = free_disk_bytes;
  cluster.run_for(3s);
  cluster.nodes.push_back({.connection = {.is_up = false}});
  cluster.options.nodes.emplace_back();
  cluster.controller->try_set_options(cluster.options);
  uint32_t max_job_count = 0;
  for (int step = 0; step < 300; ++step) {
    cluster.run_for(100ms);
    max_job_count = std::max(max_job_count, cluster.controller->make_summary().running_job_count);
  }
  return max_job_count;
}

TEST(ShardControllerTest, SplitsRunTogetherOnlyIfTheDiskHasRoomForAll) {
  EXPECT_EQ(count_concurrent_splits(90), 0);
  EXPECT_EQ(count_concurrent_splits(130), 1);
  EXPECT_EQ(count_concurrent_splits(200), 2);
}

TEST(ShardControllerTest, NodeWithoutRoomForItsShareIsNeverBalanced) {
  ModelCluster cluster(3, 2);
  cluster.start_with_empty_disk(2);
  cluster.nodes[2].free_disk_bytes = 0;
  cluster.run_for(100ms);
  for (int step = 0; step < 300; ++step) {
    for (ModelCluster::Node& node : cluster.nodes) {
      if (&node != &cluster.nodes[2]) node.free_disk_bytes = 1000;
      for (auto& [shard_id, replica] : node.replicas) replica.status.byte_count = 100;
    }
    cluster.run_for(1s);
    ASSERT_GT(cluster.controller->make_summary().unbalanced_shard_count, 0) << step;
  }
  cluster.nodes[2].free_disk_bytes = 1000;
  cluster.run_for(120s);
  cluster.expect_balanced();
}

TEST(ShardControllerTest, RestoredMapShowsNoAbsentReplicaAsSynchronized) {
  ModelCluster cluster(4, 2);
  cluster.nodes[1].replicas.erase(kReplicatedShardId);
  cluster.has_commits = false;
  cluster.is_standby_stalled = true;
  // The next map then differs from the one under which the nodes report.
  cluster.options.nodes[3].name = "restored";
  cluster.controller.emplace(cluster, cluster.layout, cluster.options);
  cluster.run_for(3s);
  for (const ReplicaSummary& replica : cluster.controller->make_summary().replicas) {
    const bool is_absent = replica.node_index == 1 && replica.shard_id == kReplicatedShardId;
    EXPECT_EQ(replica.state, is_absent ? ReplicaState::kStale : ReplicaState::kSynchronized);
  }
}

TEST(ShardControllerTest, MissingVoteKeepsTheOnlyRealReplicaOfARestoredMap) {
  ModelCluster cluster(3, 2);
  const Shard shard = cluster.layout.map.shards[0];
  cluster.nodes[shard.get_leader_node()].replicas.erase(shard.id);
  cluster.has_commits = false;
  // The follower of a stopping node cannot take over, so the absent leader stays listed.
  cluster.nodes[shard.replicas[1].node_index].connection.is_stopping = true;
  cluster.controller.emplace(cluster, cluster.layout, cluster.options);
  for (int step = 0; step < 50; ++step) {
    cluster.controller->report_missing_vote(shard.id, shard.replicas[1]);
    cluster.run_for(100ms);
    ASSERT_EQ(std::ranges::count(cluster.layout.map.shards[0].replicas, shard.replicas[1]), 1);
  }
}

TEST(ShardControllerTest, AbsentReplicaOfTheReplicatedShardIsUnbalanced) {
  ModelCluster cluster(4, 2);
  // The other nodes have more than the two copies that a hashed shard needs.
  cluster.nodes[3].replicas.erase(kReplicatedShardId);
  cluster.nodes[3].is_silent = true;
  cluster.has_commits = false;
  cluster.controller.emplace(cluster, cluster.layout, cluster.options);
  cluster.run_for(1s);
  // The node has not reported its hashed shards either.
  EXPECT_EQ(cluster.controller->make_summary().unbalanced_shard_count,
            cluster.count_replicas(3) + 1);
}

TEST(ShardControllerTest, RandomFaultsAndResizesEndBalanced) {
  for (uint32_t seed = 0; seed < 30 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ModelCluster cluster(4, 2 + seed % 2, seed);
    for (int step = 0; step < 40; ++step) {
      const NodeIndex index = cluster.generator() % cluster.nodes.size();
      ModelCluster::Node& node = cluster.nodes[index];
      // Only node 0 loses data, and only data that another listed replica has.
      const bool is_redundant =
          std::ranges::all_of(cluster.list_shards(),
                              [](const Shard& shard) { return shard.replicas.size() > 1; }) &&
          cluster.controller->make_summary().unbalanced_shard_count == 0;
      switch (cluster.generator() % 12) {
        case 0:
        case 1:
          cluster.stop_node(index, cluster.generator() % 2 == 0);
          break;
        case 2:
          if (is_redundant) cluster.start_with_empty_disk(0);
          break;
        case 3:
          if (!is_redundant || cluster.nodes[0].replicas.empty()) break;
          cluster.nodes[0].replicas.begin()->second.status.is_damaged = true;
          cluster.run_for(3s);
          break;
        case 4:
          node.connection.is_stopping = node.connection.is_up;
          break;
        case 5:
          cluster.nodes.emplace_back();
          cluster.options.nodes.emplace_back();
          break;
        case 6:
          cluster.options.nodes[index].is_drained =
              index > 2 && !cluster.options.nodes[index].is_drained;
          break;
        case 7:
          for (ModelCluster::Node& other : cluster.nodes) ++other.connection.generation;
          cluster.locks.clear();
          cluster.controller.emplace(cluster, cluster.layout, cluster.options);
          break;
        default:
          cluster.start_node(index);
      }
      cluster.controller->try_set_options(cluster.options);
      cluster.run_for(100ms * (1 << cluster.generator() % 9));
    }
    for (NodeIndex index = 0; index < cluster.nodes.size(); ++index) {
      cluster.stop_node(index);
      cluster.start_node(index);
    }
    cluster.run_for(200s);
    cluster.expect_balanced();
  }
}

}  // namespace
}  // namespace mpp

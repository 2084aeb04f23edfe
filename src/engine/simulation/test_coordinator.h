#pragma once

#include <gtest/gtest.h>

#include "engine/control/shard_controller.h"
#include "engine/replication/replica_manifest.h"
#include "engine/replication/replica_split.h"
#include "engine/simulation/test_data_node.h"

namespace mpp {

inline constexpr NodeIndex kSimulatedNodeCount = 3;

// The data nodes, and the state that survives the promotion of the standby coordinator.
struct SimulatedCluster {
  SimulatedNetwork network;
  std::array<SimulatedNode, kSimulatedNodeCount> nodes;
  ClusterLayout layout;
  std::array<uint64_t, kSimulatedNodeCount> vote_numbers{};
  uint32_t last_connection_id = 0;
  size_t recovery_count = 0;
  // No coordinator can connect to this node.
  std::optional<NodeIndex> stopped_node;
  // The replicas with a file that no copy can repair, and whether their nodes have noticed that.
  std::map<std::pair<NodeIndex, ShardReplica>, bool> damaged_replicas;
  // The outcomes of the earlier transactions are forgotten.
  Gxid oldest_known_gxid = kInvalidGxid;
  // Sends the outcome of a transaction to a node, unless it is still running.
  std::function<void(NodeIndex, Gxid)> send_outcome;
};

// One run of a coordinator: the production ShardController, and a model of its connections. After
// the promotion of its standby it goes on, but can make nothing durable.
class SimulatedCoordinator final : public ControlEnvironment {
 public:
  using ShardLock = std::pair<ShardLockKind, ShardId>;

  explicit SimulatedCoordinator(SimulatedCluster& cluster)
      : map(cluster.layout.map),
        cluster_(cluster),
        vote_numbers_(cluster.vote_numbers),
        controller_(*this, cluster.layout,
                    {.nodes = std::vector<ClusterNode>(kSimulatedNodeCount),
                     .copy_count = 2,
                     .removal_delay = ControlTime(200),
                     .repair_delay = ControlTime(1000)}) {}

  void run_controller() { controller_.run_step(now_ += ControlTime(100)); }
  ShardController& get_controller() { return controller_; }
  [[nodiscard]] uint64_t get_vote_number(NodeIndex node_index) const {
    return vote_numbers_[node_index];
  }
  void log_vote_numbers() { cluster_.vote_numbers = vote_numbers_; }

  void notice_disconnect(NodeIndex node_index) {
    NodeConnection& connection = connections_[node_index];
    if (connection.is_up && get_process(node_index).connection_id != connection.generation) {
      connection = {.generation = ++cluster_.last_connection_id};
    }
  }

  // Checks the node's disk, and activates the node if the rules allow that.
  void connect_node(NodeIndex node_index) {
    notice_disconnect(node_index);
    NodeConnection& connection = connections_[node_index];
    if (connection.is_up || cluster_.stopped_node == node_index) return;
    NodeProcess& process = get_process(node_index);
    process.connection_id = 0;
    connection.has_invalid_disk =
        process.store.get_participant().get_vote_number() < vote_numbers_[node_index];
    connection.has_empty_disk = process.store.get_participant().get_vote_number() == 0;
    if (connection.has_invalid_disk && !controller_.may_invalidate_replicas(node_index)) return;
    if (connection.has_invalid_disk) process.store.invalidate_replicas();
    connection = {.is_up = true, .generation = ++cluster_.last_connection_id};
    process.connection_id = connection.generation;
    process.store.raise_vote_number(uint64_t{connection.generation} << 32);
    cluster_.nodes[node_index].flush();
  }

  // Returns an action that runs `request` on the node unless the current connection has ended.
  Action bind_to_connection(NodeIndex node_index, Action request) {
    return [=, this, connection = connections_[node_index]] {
      if (connection.is_up && get_process(node_index).connection_id == connection.generation)
        request();
    };
  }

  // Runs on the node. The coordinator records the vote number, and then runs `reply`.
  void reply_after_flush(NodeIndex node_index, Action reply) {
    NodeProcess& process = get_process(node_index);
    const uint64_t vote_number = process.store.get_participant().get_vote_number();
    const Action receive = [=, this, connection_id = process.connection_id] {
      if (connections_[node_index].generation != connection_id) return;
      vote_numbers_[node_index] = std::max(vote_numbers_[node_index], vote_number);
      reply();
    };
    process.replies_after_flush.emplace_back(
        [=, this] { cluster_.network.send_reliably(receive); });
  }

  NodeConnection get_connection(NodeIndex node_index) override { return connections_[node_index]; }

  uint64_t send_request(NodeIndex node_index, uint32_t generation,
                        ReplicaRequest request) override {
    const uint64_t request_id = ++last_request_id_;
    if (generation != connections_[node_index].generation) return request_id;
    const Order order{node_index, generation, request_id};
    run_step(order, [=, this] {
      std::visit([&](const auto& body) { this->serve_order(order, body); }, request);
    });
    return request_id;
  }

  void write_layout(const ClusterLayout& layout) override {
    // The standby may have a layout that the coordinator has not published yet.
    if (cluster_.network.draw(2) == 0) try_store_layout(layout);
  }

  bool try_publish_layout(const ClusterLayout& layout) override {
    if (cluster_.network.draw(4) == 0 || !try_store_layout(layout)) return false;
    map = layout.map;
    return true;
  }

  bool try_acquire_lock(ShardLockKind kind, ShardId shard_id, bool /*is_deferrable*/) override {
    exclusive_locks.emplace(kind, shard_id);
    return !shared_locks.contains({kind, shard_id});
  }
  void release_lock(ShardLockKind kind, ShardId shard_id) override {
    exclusive_locks.erase({kind, shard_id});
  }
  ControlTime get_transaction_duration() override { return {}; }
  bool is_outcome_forgotten(Gxid gxid) override { return gxid < cluster_.oldest_known_gxid; }
  Gxid try_assign_fence_gxid() override { return 1; }
  void log_event(const std::string& /*message*/) override {}

  ShardMap map;
  bool is_superseded = false;
  // Held or awaited by the controller.
  std::set<ShardLock> exclusive_locks;
  // Held by the sessions.
  std::multiset<ShardLock> shared_locks;

 private:
  struct Order {
    NodeIndex node_index;
    uint32_t connection_id;
    uint64_t request_id;
  };

  NodeProcess& get_process(NodeIndex node_index) { return *cluster_.nodes[node_index].process; }

  [[nodiscard]] bool has_verified_recovery() const {
    return cluster_.layout.cluster_version >= kVerifiedRecoveryVersion;
  }

  // Returns whether the replica is damaged, which its node then knows.
  bool detect_damage(NodeIndex node_index, ShardReplica replica) {
    const auto entry = cluster_.damaged_replicas.find({node_index, replica});
    if (entry == cluster_.damaged_replicas.end()) return false;
    return entry->second = true;
  }

  static SharedSegmentParts make_parts_without_cache(
      const std::string& /*key*/, absl::FunctionRef<SharedSegmentParts()> make_parts) {
    return make_parts();
  }

  bool try_store_layout(const ClusterLayout& layout) {
    if (is_superseded) return false;
    EXPECT_TRUE(layout.cluster_version >= kVerifiedRecoveryVersion ||
                layout.map.fence_gxid == kInvalidGxid);
    log_vote_numbers();
    cluster_.layout = layout;
    return true;
  }

  // Runs `step` on the order's node at some later time, unless the order has become void.
  void run_step(Order order, Action step) {
    cluster_.network.send_reliably([=, this] {
      try {
        if (get_process(order.node_index).connection_id == order.connection_id) step();
      } catch (const Error& error) {
        answer_order(order, error.get_info());
      }
    });
  }

  void answer_order(Order order, const ReplicaReply& reply) {
    reply_after_flush(order.node_index, [=, this] {
      controller_.handle_reply(order.node_index, order.request_id, reply);
    });
  }

  // Passes the image to `install`, after a further delay, once the source has settled its writers.
  void export_settled_replica(Order order, NodeIndex source_node, ShardReplica replica,
                              const std::function<void(const ReplicaImage&)>& install) {
    NodeProcess& source = get_process(source_node);
    if (source.connection_id == 0)
      throw Error(sqlstate::kConnectionFailure, "the source is inactive");
    const std::vector<Gxid> gxids = source.store.find_prepared_writers(replica);
    if (gxids.empty())
      return run_step(order, std::bind_front(install, source.store.export_replica(replica)));
    for (const Gxid gxid : gxids) cluster_.send_outcome(source_node, gxid);
    if (cluster_.network.draw(8) == 0) throw Error(sqlstate::kConnectionFailure, "timed out");
    run_step(order, [=, this] { export_settled_replica(order, source_node, replica, install); });
  }

  void serve_order(Order order, const CopyReplica& copy) {
    if (detect_damage(copy.source.node_index, {copy.replica.shard_id, copy.source.replica_id})) {
      if (!copy.keeps_damaged_files) throw Error(sqlstate::kDataCorrupted, "the source is damaged");
      cluster_.damaged_replicas[{order.node_index, copy.replica}] = true;
    }
    if (!copy.is_last_round) return answer_order(order, ReplicaBuildReply{});
    export_settled_replica(
        order, copy.source.node_index, {copy.replica.shard_id, copy.source.replica_id},
        [=, this](const ReplicaImage& image) {
          NodeProcess& target = get_process(order.node_index);
          const ReplicaManifest manifest = encode_manifest(image, true, target.exporter);
          const auto import_segment = [&](const SegmentReference& reference, StorageId,
                                          SegmentImage& segment) {
            segment.stored = target.import_segment(reference);
            return true;
          };
          target.store.install_replica(copy.replica,
                                       decode_manifest(manifest, import_segment).value());
          answer_order(order, ReplicaBuildReply{});
        });
  }

  void serve_order(Order order, const SplitReplica& split) {
    if (!split.is_last_round) return answer_order(order, ReplicaBuildReply{});
    export_settled_replica(
        order, order.node_index, split.source, [=, this](const ReplicaImage& image) {
          NodeProcess& process = get_process(order.node_index);
          const SplitImages result =
              split_image(image, split, process.builder, make_parts_without_cache,
                          [](uint64_t /*byte_count*/) {});
          for (size_t index = 0; index < result.images.size(); ++index) {
            process.store.install_replica(split.parts[index].replica, result.images[index]);
          }
          answer_order(order, ReplicaBuildReply{.divisions = result.divisions});
        });
  }

  void serve_order(Order order, const RecoverReplica& request) {
    // A node of release 0.3.0 would refuse these fields.
    EXPECT_TRUE(has_verified_recovery() ||
                (!request.is_preparation && !request.verifies_files &&
                 request.forgotten_gxids.empty() && request.splits.empty()));
    if (request.is_preparation && request.verifies_files &&
        detect_damage(order.node_index, request.get_source()))
      throw Error(sqlstate::kDataCorrupted, "the source is damaged");
    if (cluster_.damaged_replicas.contains({order.node_index, request.get_source()}))
      cluster_.damaged_replicas.try_emplace({order.node_index, request.replica}, false);
    if (request.is_preparation) return answer_order(order, ReplicaBuildReply{});
    NodeProcess& process = get_process(order.node_index);
    for (const Gxid gxid : process.store.find_prepared_writers(request.get_source())) {
      if (std::ranges::count(request.forgotten_gxids, gxid) > 0) continue;
      cluster_.send_outcome(order.node_index, gxid);
      throw Error(sqlstate::kConnectionFailure, "timed out");
    }
    const ReplicaImage image =
        extract_recovered_image(process.store.export_recovery_source(request.get_source()), request,
                                process.builder, make_parts_without_cache);
    run_step(order, [=, this] {
      get_process(order.node_index).store.install_replica(request.replica, image);
      ++cluster_.recovery_count;
      answer_order(order, ReplicaBuildReply{});
    });
  }

  void serve_order(Order order, const DropReplica& drop) {
    get_process(order.node_index).store.drop_replica(drop.replica);
    answer_order(order, {});
  }

  void serve_order(Order order, const ListReplicas& /*request*/) {
    ListReplicasReply reply{.free_disk_bytes = UINT32_MAX};
    const NodeStore& store = get_process(order.node_index).store;
    for (const ReplicaRecord& record : store.list_replicas()) {
      const auto damage = cluster_.damaged_replicas.find({order.node_index, record.replica});
      reply.replicas.push_back(
          {.replica = record.replica,
           .is_complete = record.is_complete,
           .is_damaged = damage != cluster_.damaged_replicas.end() && damage->second,
           .prepared_gxids = has_verified_recovery() ? store.find_prepared_writers(record.replica)
                                                     : std::vector<Gxid>()});
    }
    answer_order(order, reply);
  }

  SimulatedCluster& cluster_;
  std::array<NodeConnection, kSimulatedNodeCount> connections_;
  // The highest that each node has reported.
  std::array<uint64_t, kSimulatedNodeCount> vote_numbers_;
  uint64_t last_request_id_ = 0;
  ControlTime now_{};
  ShardController controller_;
};

}  // namespace mpp

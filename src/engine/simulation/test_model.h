#pragma once

// The simulated cluster, and the history of commits that its replicas must show.

#include "engine/simulation/test_coordinator.h"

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

inline uint64_t hash_account_id(int64_t id) {
  uint64_t hash = 0;
  hash_keys({{make_constant_vector(TypeId::kInt64, id, 1)}}, {&hash, 1});
  return hash;
}

class SimulationModel {
 protected:
  explicit SimulationModel(uint64_t seed) : cluster_{SimulatedNetwork(seed)} {}

  using SessionPointer = std::shared_ptr<Session>;

  size_t draw(size_t limit) { return network_.draw(limit); }
  NodeProcess& get_process(NodeIndex index) { return *cluster_.nodes[index].process; }
  NodeStore& get_store(NodeIndex index) { return get_process(index).store; }
  SimulatedCoordinator& get_primary() { return coordinators_.back(); }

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

  void send_outcome(NodeIndex node_index, Gxid gxid) {
    if (!take_snapshot().is_finished(gxid) || gxid < cluster_.oldest_known_gxid) return;
    const Action settle = get_primary().bind_to_connection(node_index, [=, this] {
      get_store(node_index).settle(gxid, committed_.contains(gxid));
      get_process(node_index).commits.erase(gxid);
    });
    network_.send(settle);
    if (draw(10) == 0) network_.send(settle);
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

  SimulatedCluster cluster_;
  SimulatedNetwork& network_ = cluster_.network;
  TableSchema schema_ = make_account_schema(kStorageId);
  // The last is the primary.
  std::list<SimulatedCoordinator> coordinators_;
  Gxid next_gxid_ = kFirstGxid;
  std::vector<SessionPointer> sessions_;
  std::map<Gxid, std::vector<Account>> committed_;
};

}  // namespace mpp::simulation

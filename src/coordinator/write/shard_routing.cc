#include "coordinator/write/shard_routing.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <bitset>
#include <ranges>

#include "common/hash.h"
#include "coordinator/cluster/session/locator_stability.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shard_locks.h"

namespace mpp {
namespace {

// Repeats the choice if the map has changed before all chosen shards were locked, because one of
// them may have been split.
std::vector<ShardId> choose_and_lock(
    absl::FunctionRef<std::vector<ShardId>(const ShardMap&)> choose_shards) {
  for (;;) {
    const std::shared_ptr<const ShardMap> map = get_shard_map();
    std::vector<ShardId> shard_ids = choose_shards(*map);
    std::bitset<kInvalidShardId> is_locked;
    for (const ShardId shard_id : shard_ids) {
      if (!is_locked[shard_id]) acquire_shard_lock(ShardLockKind::kWrite, shard_id);
      is_locked[shard_id] = true;
    }
    if (get_shard_map()->version == map->version) return shard_ids;
  }
}

std::vector<ShardId> route_by_hash(std::span<const Vector> distribution_key) {
  // Building a BucketIndex costs about as much as this many binary searches.
  constexpr size_t kMinIndexedRowCount = 128;
  std::vector<uint64_t> hashes(distribution_key.front().row_count);
  hash_keys(distribution_key, hashes);
  return choose_and_lock([&](const ShardMap& map) {
    std::optional<BucketIndex> index;
    if (hashes.size() >= kMinIndexedRowCount) index.emplace(assign_shards_to_leaders(map));
    std::vector<ShardId> shard_ids(hashes.size());
    std::ranges::transform(hashes, shard_ids.begin(), [&](uint64_t hash) {
      return (index ? map.shards[index->find_position(hash)] : map.get_shard_for_hash(hash)).id;
    });
    return shard_ids;
  });
}

// Rotates with `batch_number` through the shards that the node leads.
ShardId choose_led_shard(const ShardMap& map, NodeIndex node_index, uint64_t batch_number) {
  auto shards = map.shards | std::views::filter([&](const Shard& shard) {
                  return shard.get_leader_node() == node_index;
                });
  const auto shard_count = static_cast<uint64_t>(std::ranges::distance(shards));
  return std::next(shards.begin(), static_cast<ptrdiff_t>(batch_number % shard_count))->id;
}

// Each shard that gets rows makes a segment, so a batch goes to only one shard of each node. Nodes
// that are down are left out.
std::vector<ShardId> route_round_robin(size_t row_count) {
  static uint64_t batch_number = generate_random_id();
  ++batch_number;
  return choose_and_lock([&](const ShardMap& map) {
    std::vector<ShardId> targets;
    std::bitset<kMaxNodeCount> has_target;
    for (size_t step = 0; step < map.shards.size() && targets.size() < row_count; ++step) {
      const Shard& shard = map.shards[(batch_number + step) % map.shards.size()];
      const NodeIndex node_index = shard.get_leader_node();
      if (has_target[node_index] || !is_node_up(node_index)) {
        continue;
      }
      has_target[node_index] = true;
      targets.push_back(step == 0 ? shard.id : choose_led_shard(map, node_index, batch_number));
    }
    if (targets.empty()) targets.push_back(map.shards.front().id);
    std::vector<ShardId> shard_ids(row_count);
    for (size_t row = 0; row < row_count; ++row) {
      shard_ids[row] = targets[row * targets.size() / row_count];
    }
    return shard_ids;
  });
}

std::vector<ShardId> route_to_replicated_shard(size_t row_count) {
  acquire_shard_lock(ShardLockKind::kWrite, kReplicatedShardId);
  return std::vector<ShardId>(row_count, kReplicatedShardId);
}

}  // namespace

std::vector<ShardId> route_rows(const TableDescriptor& table, const Batch& rows) {
  if (rows.row_count == 0) return {};
  if (table.placement == Placement::kReplicated) return route_to_replicated_shard(rows.row_count);
  if (table.placement == Placement::kRoundRobin) return route_round_robin(rows.row_count);
  std::vector<Vector> distribution_key;
  for (const ColumnNumber column : table.distribution_columns) {
    distribution_key.push_back(rows.columns[table.get_column_index(column)]);
  }
  return route_by_hash(distribution_key);
}

std::vector<ShardId> route_keys(const TableDescriptor& table, const UniqueKey& key,
                                const Batch& keys) {
  if (table.placement != Placement::kHash) return route_to_replicated_shard(keys.row_count);
  std::vector<Vector> distribution_key;
  for (const ColumnNumber column : table.distribution_columns) {
    distribution_key.push_back(
        keys.columns.at(std::ranges::find(key.columns, column) - key.columns.begin()));
  }
  std::vector<ShardId> shard_ids = route_by_hash(distribution_key);
  // The caller gets the locators of the rows with these keys.
  for (const ShardId shard_id : shard_ids) check_locator_shard(table.schema.storage_id, shard_id);
  return shard_ids;
}

std::vector<ShardId> list_table_shards(bool is_replicated) {
  if (is_replicated) return route_to_replicated_shard(1);
  return choose_and_lock([](const ShardMap& map) {
    std::vector<ShardId> shard_ids;
    for (const Shard& shard : map.shards) shard_ids.push_back(shard.id);
    return shard_ids;
  });
}

}  // namespace mpp

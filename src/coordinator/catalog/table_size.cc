#include "coordinator/catalog/table_size.h"

#include <algorithm>

#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/session/read_retry.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/read_routing.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "storage/locator_dictionary.h"

extern "C" {
#include "pgstat.h"
}

namespace mpp {
namespace {

constexpr uint32_t kMaxLocatorsVersion = 7;

}  // namespace

BlockNumber TableSize::get_block_count() const {
  return std::clamp<uint64_t>(std::max((byte_count + BLCKSZ - 1) / BLCKSZ, ctid_block_count), 1,
                              INT32_MAX);
}

std::span<const Shard> get_table_shards(const ShardMap& map, const TableDescriptor& table) {
  if (table.placement == Placement::kReplicated) return {&map.replicated_shard, 1};
  return map.shards;
}

std::map<NodeIndex, StorageSize> measure_node_sizes(const TableDescriptor& table,
                                                    ReplicaSelection selection) {
  const auto replies = read_with_retry<GetStorageSizesReply>([&] {
    std::map<NodeIndex, GetStorageSizes> requests;
    const std::shared_ptr<const ShardMap> map = get_shard_map();
    for (const Shard& shard : get_table_shards(*map, table)) {
      std::vector<NodeIndex> node_indexes;
      for (const auto& [node_index, replica_id] : shard.replicas) {
        if (is_node_up(node_index)) node_indexes.push_back(node_index);
      }
      if (node_indexes.empty() || selection == ReplicaSelection::kLeader)
        node_indexes = {shard.get_leader_node()};
      if (selection == ReplicaSelection::kOnePerShard) {
        node_indexes = {std::ranges::min(node_indexes, {}, [](NodeIndex index) {
          const AvoidanceReason reason = get_read_routing().nodes[index].avoidance_reason;
          return reason == AvoidanceReason::kSilent || reason == AvoidanceReason::kSlowNetwork;
        })};
      }
      for (const NodeIndex node_index : node_indexes) {
        requests[node_index].storage_ids = {table.schema.storage_id};
        requests[node_index].shard_ids.push_back(shard.id);
        requests[node_index].lists_max_locators =
            std::max(get_cluster_version(),
                     get_node_status(node_index).max_cluster_version.load()) >= kMaxLocatorsVersion;
      }
    }
    return requests;
  });
  std::map<NodeIndex, StorageSize> sizes;
  for (const auto& [node_index, reply] : replies) {
    sizes[node_index] = reply.storages.empty() ? StorageSize{} : reply.storages.front();
  }
  return sizes;
}

TableSize measure_table(Relation relation, ReplicaSelection selection) {
  return measure_table(*describe_table(relation), selection);
}

TableSize measure_table(const TableDescriptor& table, ReplicaSelection selection) {
  TableSize total;
  for (const auto& [node_index, size] : measure_node_sizes(table, selection)) {
    total.row_count += size.row_count;
    total.byte_count += size.byte_count;
    for (const int64_t locator : size.max_locators) {
      total.ctid_block_count =
          std::max<uint64_t>(total.ctid_block_count, LocatorDictionary::count_blocks(locator));
    }
  }
  return total;
}

int64_t count_uncommitted_rows(Relation relation) {
  if (relation->pgstat_info == nullptr) return 0;
  int64_t row_count = 0;
  for (const auto* level = relation->pgstat_info->trans; level != nullptr; level = level->upper) {
    row_count += level->tuples_inserted - level->tuples_deleted;
    // TRUNCATE has removed the rows of the enclosing transaction levels.
    if (level->truncdropped) break;
  }
  return row_count;
}

}  // namespace mpp

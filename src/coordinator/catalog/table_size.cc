#include "coordinator/catalog/table_size.h"

#include <algorithm>

#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/session/read_retry.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/read_routing.h"

extern "C" {
#include "pgstat.h"
}

namespace mpp {

BlockNumber TableSize::get_block_count() const {
  return std::clamp<uint64_t>((byte_count + BLCKSZ - 1) / BLCKSZ, 1, INT32_MAX);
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
      if (node_indexes.empty()) node_indexes.push_back(shard.get_leader_node());
      if (selection == ReplicaSelection::kOnePerShard) {
        node_indexes = {std::ranges::min(node_indexes, {}, [](NodeIndex index) {
          const AvoidanceReason reason = get_read_routing().nodes[index].avoidance_reason;
          return reason == AvoidanceReason::kSilent || reason == AvoidanceReason::kSlowNetwork;
        })};
      }
      for (const NodeIndex node_index : node_indexes) {
        requests[node_index].storage_ids = {table.schema.storage_id};
        requests[node_index].shard_ids.push_back(shard.id);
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

TableSize measure_table(Relation relation) {
  TableSize total;
  for (const auto& [node_index, size] :
       measure_node_sizes(*describe_table(relation), ReplicaSelection::kOnePerShard)) {
    total.row_count += size.row_count;
    total.byte_count += size.byte_count;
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

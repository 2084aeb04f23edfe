#pragma once

// Asks the data nodes for the size of a table. All functions throw Error or PostgresError.

#include <map>
#include <span>

#include "common/shard_map.h"
#include "coordinator/catalog/table_descriptor.h"
#include "engine/write_protocol.h"

namespace mpp {

struct TableSize {
  uint64_t row_count = 0;
  uint64_t byte_count = 0;
  // Exceeds the block number in each row's ctid. Omits the nodes that run release 0.3.0.
  uint64_t ctid_block_count = 0;

  // Covers the bytes and the ctids. At least 1, since ANALYZE skips a table without blocks.
  [[nodiscard]] BlockNumber get_block_count() const;
};

enum class ReplicaSelection : uint8_t {
  // The leader, or a follower while the leader is down or answers slowly.
  kOnePerShard,
  kLeader,
  // All replicas on nodes that are up.
  kAll
};

// Returns, for each node that has some of the selected replicas, the size of the table's rows in
// them.
std::map<NodeIndex, StorageSize> measure_node_sizes(const TableDescriptor& table,
                                                    ReplicaSelection selection);
TableSize measure_table(Relation relation,
                        ReplicaSelection selection = ReplicaSelection::kOnePerShard);
TableSize measure_table(const TableDescriptor& table, ReplicaSelection selection);
// Returns this transaction's inserted less its deleted rows, which measure_table() omits. The
// result is an estimate from the cumulative statistics, and 0 without track_counts.
int64_t count_uncommitted_rows(Relation relation);

// Returns the shards that hold the rows of the table.
std::span<const Shard> get_table_shards(const ShardMap& map, const TableDescriptor& table);

}  // namespace mpp

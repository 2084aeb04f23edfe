#pragma once

// How a leader describes a transaction's writes, and how a follower repeats them. These functions
// start no thread and read no clock. They take the store's lock, and throw Error.

#include "engine/commit_protocol.h"
#include "engine/replication/segment_exporter.h"
#include "storage/table/node_store.h"

namespace mpp {

struct LedShardWrites {
  LedShard shard;
  std::vector<TableWrites> tables;

  [[nodiscard]] uint64_t count_deleted_rows() const;
};

// Returns the writes to those of request.led_shards that have followers. Throws unless this node
// may vote as the leader of all of them, and the request names every shard that was written here.
std::vector<LedShardWrites> collect_led_writes(NodeStore& store, const PrepareTransaction& request);

// Reads the row ids of deleted rows from their segments. The caller sets the follower's replica id.
ShardWriteSet encode_write_set(Gxid gxid, const LedShardWrites& writes, SegmentExporter& exporter);

// Adds the writes to the open transaction. After an error, the replica may have some of them.
void apply_write_set(NodeStore& store, const SegmentBuilder& builder,
                     const ShardWriteSet& write_set, ImportSegment import_segment);

}  // namespace mpp

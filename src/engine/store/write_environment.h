#pragma once

#include <absl/functional/any_invocable.h>

#include <algorithm>
#include <atomic>
#include <functional>

#include "common/spill_directory.h"
#include "storage/table/node_store.h"

namespace mpp {

// Returns the limit of the decoded rows in one segment. A larger write buffer serves concurrent
// builds instead of larger ones.
inline uint64_t get_max_segment_bytes(uint64_t write_buffer_bytes) {
  return std::min(write_buffer_bytes, uint64_t{256} << 20);
}

// What the writing transactions of a node share.
struct WriteEnvironment {
  NodeIndex node_index;
  NodeStore& store;
  const SegmentFiles& files;
  const SegmentBuilder& builder;
  // See EngineOptions::write_buffer_bytes.
  uint64_t write_buffer_bytes;
  // Runs the task, on another thread or at once, or destroys it at shutdown.
  std::function<void(absl::AnyInvocable<void()>)> run_build;
  // Optional. Called, without the store's lock, for each file that a transaction has inserted.
  std::function<void(Gxid, ShardId, const std::shared_ptr<const StoredSegment>&)> offer_file;
  SpillDirectory spill_directory;
  // The buffers of all loads. A load has one for each table and shard.
  std::atomic<uint64_t> buffer_count = 0;
  // The rows that those buffers are collecting in memory, and those in builds, as flat vectors.
  std::atomic<uint64_t> collected_bytes = 0;
  std::atomic<uint64_t> building_bytes = 0;

  // The limit of each of those two counts.
  [[nodiscard]] uint64_t get_max_load_bytes() const { return 3 * write_buffer_bytes / 2; }
};

// The command that inserts rows, and their table.
struct InsertionTarget {
  TransactionContext transaction;
  ShardReplica replica;
  TableSchema schema;
  // Every row has the unique keys of a version that the command has deleted. That version blocks
  // other transactions, so the keys need no check.
  bool are_keys_unchanged = false;

  [[nodiscard]] TableId get_table_id() const { return {replica, schema.storage_id}; }
};

}  // namespace mpp

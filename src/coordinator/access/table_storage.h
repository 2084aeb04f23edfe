#pragma once

// Operations on a table's whole storage. All functions throw Error or HostError.

#include <absl/functional/function_ref.h>

#include <map>

#include "coordinator/catalog/table_descriptor.h"
#include "engine/write_protocol.h"

extern "C" {
#include "access/tableam.h"
}

namespace mpp {

// Counts one copy of each row.
struct TableSize {
  uint64_t row_count = 0;
  uint64_t byte_count = 0;

  // At least 1, since ANALYZE skips a table without blocks.
  [[nodiscard]] BlockNumber get_block_count() const;
};

enum class ReplicaSelection : uint8_t {
  // The leader, or a follower while the leader is down.
  kOnePerShard,
  // All replicas on nodes that are up.
  kAll
};

// Returns, for each node that has some of the selected replicas, the size of the table's rows in
// them.
std::map<NodeIndex, StorageSize> measure_node_sizes(const TableDescriptor& table,
                                                    ReplicaSelection selection);
TableSize measure_table(Relation relation);
// Returns the size that the host was last told of, which ANALYZE asks for just before it scans.
TableSize get_last_table_size();

// These two take effect if the transaction commits.
void drop_table_storage(Relation relation);
void drop_database_storages(Oid database_oid);

// Moves the rows into a new storage that enforces the table's unique keys, and has the placement
// that results from `change_labels`. Takes an exclusive lock.
void rewrite_storage(Relation relation, absl::FunctionRef<void()> change_labels);

void set_storage_callbacks(TableAmRoutine& routine);

}  // namespace mpp

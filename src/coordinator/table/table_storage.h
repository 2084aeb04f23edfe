#pragma once

// Operations on a table's whole storage. All functions throw Error or HostError.

#include <absl/functional/function_ref.h>

#include <vector>

#include "coordinator/table/table_descriptor.h"
#include "engine/write_protocol.h"

extern "C" {
#include "access/tableam.h"
}

namespace mpp {

// Counts one copy of a replicated table.
struct TableSize {
  uint64_t row_count = 0;
  uint64_t byte_count = 0;

  // At least 1, since ANALYZE skips a table without blocks.
  [[nodiscard]] BlockNumber get_block_count() const;
};

// Returns the sizes that each node has of the storages, indexed by node.
std::vector<std::vector<StorageSize>> request_storage_sizes(std::vector<StorageId> storage_ids);
// Asks every node.
TableSize measure_table(Relation relation);
// Returns the size that the host was last told of, which ANALYZE asks for just before it scans.
TableSize get_last_table_size();

// Takes effect if the transaction commits.
void drop_storages(std::vector<StorageId> storage_ids);

// Moves the rows into a new storage that enforces the table's unique keys, and has the placement
// that results from `change_labels`. Takes an exclusive lock.
void rewrite_storage(Relation relation, absl::FunctionRef<void()> change_labels);

void set_storage_callbacks(TableAmRoutine& routine);

}  // namespace mpp

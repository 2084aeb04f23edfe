#pragma once

// Chooses the shards of the rows and keys that a session sends to the data nodes. The transaction
// holds the write lock of each returned shard, so the shard is not split before it ends. All
// functions throw Error or PostgresError.

#include <vector>

#include "common/vector.h"
#include "coordinator/catalog/table_descriptor.h"

namespace mpp {

// Returns the shard of each new row. `rows` has the columns of the table's schema.
std::vector<ShardId> route_rows(const TableDescriptor& table, const Batch& rows);

// Returns the shard in which each key must be unique. `keys` has the columns of `key`.
// Precondition: TableDescriptor::can_route_key().
std::vector<ShardId> route_keys(const TableDescriptor& table, const UniqueKey& key,
                                const Batch& keys);

// Returns all shards that hold rows of the replicated tables, or else of all other tables.
std::vector<ShardId> list_table_shards(bool is_replicated);

}  // namespace mpp

#pragma once

// A row's locator, and so its ctid, contains its shard id, which a split changes. These functions
// keep a transaction from seeing two locators for one row.

#include <span>

#include "common/shard_map.h"
#include "storage/schema.h"

namespace mpp {

// Records that the transaction reads locators of the tables from `routes`, which are taken from
// `map`. Throws as check_locator_shard().
void note_locator_reads(std::span<const StorageId> storage_ids, std::span<const ShardRoute> routes,
                        const ShardMap& map);

// Throws kSerializationFailure if the shard did not exist when the transaction first read locators
// of the table.
void check_locator_shard(StorageId storage_id, ShardId shard_id);

}  // namespace mpp

#pragma once

// A row's locator, and so its ctid, contains its shard id, which a split changes. These functions
// keep a transaction from seeing two locators for one row, and likewise the transactions that share
// an exported snapshot.

#include <absl/functional/function_ref.h>

#include <span>

#include "common/shard_map.h"
#include "storage/schema.h"

namespace mpp {

// Records that the transaction reads locators of the tables from `routes`, which are taken from
// `map`. Throws as check_locator_shard().
void note_locator_reads(std::span<const StorageId> storage_ids, std::span<const ShardRoute> routes,
                        const ShardMap& map);

// Throws kSerializationFailure if the shard did not exist when the transaction first read locators
// of the table. So it does if the transaction has selected a ctid with a shared snapshot, and any
// shard has been split since the exporting transaction's first query.
void check_locator_shard(StorageId storage_id, ShardId shard_id);

// Called before each query. `selects_ctid` returns whether it names a distributed table's ctid.
void note_query_start(absl::FunctionRef<bool()> selects_ctid);
// Called before a REPEATABLE sample, which depends on the locators as a selected ctid does.
void note_repeatable_sample();
// Called before SET TRANSACTION SNAPSHOT. Does not throw.
void adopt_exporter_shards(const char* snapshot_id);

// Called from _PG_init.
void initialize_locator_stability();

}  // namespace mpp

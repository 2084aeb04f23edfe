#pragma once

// Finds rows by unique key, regardless of any snapshot. All functions throw Error or HostError.

#include <optional>
#include <vector>

#include "common/vector.h"
#include "coordinator/catalog/table_descriptor.h"

namespace mpp {

// Returns the locator of the live row with each key, after waiting for undecided writers.
std::vector<std::optional<int64_t>> find_key_holders(const TableDescriptor& table,
                                                     const UniqueKey& key, ShardId shard_id,
                                                     const Batch& keys);

// Returns the context for a request that reads rows or keys regardless of any snapshot.
TransactionContext make_lookup_context();

}  // namespace mpp

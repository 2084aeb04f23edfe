#pragma once

// Finds rows by unique key, regardless of any snapshot. All functions throw Error or HostError.

#include <optional>
#include <vector>

#include "common/vector.h"
#include "coordinator/table/table_descriptor.h"

namespace mpp {

// Returns the node that decides each key. `keys` has the columns of `key`.
std::vector<NodeIndex> locate_keys(const TableDescriptor& table, const UniqueKey& key,
                                   const Batch& keys);

// Returns the locator of the live row with each key, after waiting for undecided writers.
std::vector<std::optional<int64_t>> find_key_holders(const TableDescriptor& table,
                                                     const UniqueKey& key, NodeIndex node_index,
                                                     const Batch& keys);

}  // namespace mpp

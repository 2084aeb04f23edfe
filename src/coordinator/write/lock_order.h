#pragma once

// Within a table, statements lock rows in the order of (shard, origin). An order by row id would
// not prevent deadlocks, because two snapshots that see different versions of the same rows
// disagree on it.

#include <span>
#include <vector>

#include "coordinator/catalog/table_descriptor.h"

namespace mpp {

// Returns, for each version, the locator of its row's origin. Takes one round trip for every 8,192
// versions. Throws Error or PostgresError.
std::vector<int64_t> read_origin_locators(const TableDescriptor& table,
                                          std::span<const int64_t> locators);

}  // namespace mpp

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/vector.h"

namespace mpp {

// Returns the row indexes in a stable order that clusters the rows by `key_columns`, with NULLs
// last. It serves pruning only, and may differ from the SQL order. Precondition: flat columns.
std::vector<uint32_t> compute_cluster_order(std::span<const Vector> key_columns,
                                            uint32_t row_count);

}  // namespace mpp

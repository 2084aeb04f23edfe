#pragma once

#include <optional>
#include <vector>

#include "common/vector.h"
#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

// Answers `SELECT columns FROM table WHERE unique_column = value [LIMIT n]` with one request to one
// node, without a plan and without admission. Returns nullopt if `query` has any other form. `node`
// evaluates the value. Throws Error or PostgresError.
std::optional<std::vector<Batch>> try_read_by_key(const Query& query, PlanState* node);

}  // namespace mpp

#pragma once

#include <optional>
#include <vector>

#include "postgres/server.h"

extern "C" {
#include "nodes/parsenodes.h"
}

namespace mpp {

// Returns for each output column of `query` the most fractional digits that a value, or an element
// of its array, can have, if its expression shows that. PostgreSQL's sum() and round() have no type
// modifier. Precondition: `query` is rewritten. Throws PostgresError.
std::vector<std::optional<int>> infer_numeric_scales(Query* query);

}  // namespace mpp

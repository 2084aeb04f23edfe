#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/vector.h"
#include "coordinator/catalog/table_descriptor.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// The filter of a scan that selects a row by all columns of a unique key, and by nothing else.
struct UniqueKeyFilter {
  UniqueKey key;
  // One row.
  Batch values;
};

// Returns nullopt if `constant` is NULL, or may have several values within a statement. Throws
// PostgresError.
std::optional<Datum> evaluate_constant(PlanState* node, Node* constant);

// Returns whether `node` is a table scan that compares all columns of a unique key with constants,
// whatever other filters it has. Throws Error or PostgresError.
bool selects_by_unique_key(PlanState* node);

// Returns nullopt unless `node` is such a scan of `relation`. Throws Error or PostgresError.
std::optional<UniqueKeyFilter> evaluate_key_condition(PlanState* node, Relation relation);
// Returns nullopt unless the conjuncts `filters` of a scan of `table` are such a filter. `node`
// evaluates their values. Throws Error or PostgresError.
std::optional<UniqueKeyFilter> evaluate_key_filters(PlanState* node, const TableDescriptor& table,
                                                    std::span<Node* const> filters);

}  // namespace mpp

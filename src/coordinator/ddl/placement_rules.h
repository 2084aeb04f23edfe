#pragma once

// Which placements and indexes a distributed table may have. All functions throw Error or
// PostgresError.

#include "coordinator/catalog/placement_labels.h"

namespace mpp {

// Throws if a distributed table cannot enforce the index's constraint. Returns whether it has one.
bool check_index_definition(Relation table, Relation index);

// Gives a table without a declared placement the columns that all its unique keys share.
void derive_distribution(Relation table, PlacementLabels& labels);

// Throws unless the columns have suitable types, every unique key has the distribution key, and
// a table with a checked index is replicated.
void check_placement(Relation table, const PlacementLabels& labels);

}  // namespace mpp

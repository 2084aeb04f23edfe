#pragma once

// A small view is replicated, so that one node can answer a query from it. Functions throw Error or
// PostgresError.

#include <string_view>

#include "coordinator/derived_catalog/derived_table.h"

namespace mpp {

namespace sqlstate {
inline constexpr std::string_view kReplicatedViewTooLarge = "54M14";
}  // namespace sqlstate

// Returns the number of rows beyond which a replicated view is distributed again.
int64_t get_max_replicated_row_count();
// `new_row_count` is the number of rows that the current task has written to the storage table.
bool should_replicate_view(const DerivedTable& view, uint64_t new_row_count);

// Called from _PG_init.
void define_placement_setting();

}  // namespace mpp

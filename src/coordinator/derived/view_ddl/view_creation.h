#pragma once

#include "coordinator/ddl/placement_options.h"
#include "postgres/hook_calls.h"

namespace mpp {

// Requires that the current user can read what `query` reads, also through plain views. C-style
// code.
void check_source_privileges(const Query* query);

// Makes the materialized view incremental, without building it. `options` name its output columns.
// Throws Error or PostgresError.
void register_incremental_view(Oid view_oid, const PlacementOptions& options);

// Builds the view, or makes it unreadable and releases its base. Throws Error or PostgresError.
void refresh_incremental_view(Oid view_oid, bool is_populated);

// Runs CREATE MATERIALIZED VIEW ... WITH (mpp.incremental), and passes on any other statement.
// Reports errors with ereport.
void run_view_creation(UtilityCall call, UtilityStage next_stage);

}  // namespace mpp

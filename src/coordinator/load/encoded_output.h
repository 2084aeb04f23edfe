#pragma once

#include "coordinator/load/copy_to_state.h"
#include "formats/file_types.h"

namespace mpp {

// Runs COPY TO without ON_NODES for Parquet, JSON lines or a compressed file, and returns the row
// count. `statement` has a query. Throws Error or PostgresError.
uint64_t export_encoded_rows(ParseState* parse_state, const CopyStmt& statement,
                             FileEncoding encoding, const std::optional<StoreAccess>& access);

}  // namespace mpp

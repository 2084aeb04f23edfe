#pragma once

#include "coordinator/load/copy_to_state.h"
#include "coordinator/load/output_columns.h"
#include "formats/file_types.h"

namespace mpp {

// Runs COPY TO without ON_NODES for Parquet, JSON lines or a compressed file, and returns the row
// count. `statement` has a query. Throws Error or PostgresError.
uint64_t export_encoded_rows(const ExportRequest& request, FileEncoding encoding);

}  // namespace mpp

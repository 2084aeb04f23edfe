#pragma once

// The function mpp.scan_parquet(), which returns the rows of Parquet files in the session.

#include "coordinator/load/input_files.h"
#include "formats/arrow_module.h"

namespace mpp {

// The planner appends arguments to the declared ones: a row limit or -1, the numbers of the needed
// columns, and then for each filter a column number, a B-tree strategy and a value.
inline constexpr int kDeclaredScanArgumentCount = 2;

// These throw Error or PostgresError. The first also checks the role's privileges.
InputFiles list_parquet_files(const std::string& pattern);
std::unique_ptr<ParquetFile> open_parquet_input(InputFiles& files, size_t index,
                                                const std::vector<TargetColumn>& columns);

}  // namespace mpp

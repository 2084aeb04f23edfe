#pragma once

#include <arrow/io/interfaces.h>

#include <string>

namespace mpp {

// Throws Error if the schema in the footer of the Parquet file `input` is nested too deeply for
// Arrow, which builds it by unbounded recursion. Leaves a missing footer for Arrow to report.
void check_schema_depth(arrow::io::RandomAccessFile& input, const std::string& path);

}  // namespace mpp

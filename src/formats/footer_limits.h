#pragma once

#include <arrow/io/interfaces.h>

#include <string>

namespace mpp {

// Throws Error if Arrow could not safely decode the footer of the Parquet file `input`: it builds
// the schema by unbounded recursion, and its structs, which may take `max_bytes`, outside its
// memory pool. Leaves a missing footer for Arrow to report.
void check_footer_limits(arrow::io::RandomAccessFile& input, const std::string& path,
                         size_t max_bytes);

}  // namespace mpp

#pragma once

#include "formats/arrow_module.h"

namespace mpp {

// See ArrowModule.
std::unique_ptr<ParquetFile> open_parquet_file(std::unique_ptr<FileReader> reader,
                                               const std::string& path,
                                               const std::vector<TargetColumn>& columns,
                                               MemoryLimit limit);
std::unique_ptr<ParquetFile> open_packed_row_group(std::string bytes,
                                                   const std::vector<TargetColumn>& columns,
                                                   MemoryLimit limit);

}  // namespace mpp

#pragma once

#include "formats/arrow_module.h"

namespace mpp {

// See ArrowModule.
std::string encode_row_group(const FileEncoding& encoding, std::span<const ColumnValues> columns);
std::unique_ptr<ParquetAssembler> make_parquet_assembler(const FileEncoding& encoding);

}  // namespace mpp

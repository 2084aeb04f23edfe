#pragma once

#include "formats/arrow_module.h"

namespace mpp {

// See ArrowModule.
std::unique_ptr<InputStream> open_parquet_file(const std::string& path,
                                               const std::vector<TargetColumn>& columns);

}  // namespace mpp

#pragma once

#include "formats/arrow_module.h"

namespace mpp {

// See ArrowModule.
std::unique_ptr<InputStream> decompress_stream(std::unique_ptr<InputStream> input,
                                               Compression compression, const std::string& path);

}  // namespace mpp

#pragma once

#include <arrow/util/type_fwd.h>

#include "formats/arrow_module.h"

namespace mpp {

// See ArrowModule.
std::unique_ptr<InputStream> decompress_stream(std::unique_ptr<InputStream> input,
                                               Compression compression, const std::string& path);
std::string compress_bytes(std::string_view bytes, Compression compression);

arrow::Compression::type get_codec_type(Compression compression);

}  // namespace mpp

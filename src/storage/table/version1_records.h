#pragma once

#include <string_view>

#include "storage/table/records.h"

namespace mpp {

inline bool is_version1_record(std::string_view value) { return value.starts_with('\1'); }

// Decodes a record of format version 1. Its table belongs to kVersion1Replica.
Record convert_version1_record(std::string_view value);

}  // namespace mpp

#pragma once

#include <string_view>

#include "common/serialization.h"
#include "storage/table/records.h"

namespace mpp {

// The fields that records of format versions 1 and 2 have in common, and `Entries`.
template <typename... Entries>
using PositionalRecordFormat =
    PositionalFormat<FirstFields<CoverageRecord, 1>, FirstFields<LiveSnapshots, 2>,
                     FirstFields<DistributedSnapshot, 2>, Entries...>;

inline bool is_version1_record(std::string_view value) { return value.starts_with('\1'); }

// Decodes a record of format version 1. Its table belongs to kVersion1Replica.
Record convert_version1_record(std::string_view value);

}  // namespace mpp

#pragma once

// Verifies a copy of a data node against the node's records and the segments' own checksums. A
// checksum that is computed while copying cannot detect damage that the source already had.

#include <map>
#include <string>
#include <string_view>

#include "mppctl/files.h"

namespace mppctl {

// The byte count of each segment file, by file name.
using SegmentFileSizes = std::map<std::string, uint64_t>;

// Returns the segment files that `records`, a binary COPY of the record table, refer to. Throws if
// a record, or a segment that is stored in its record, is damaged.
SegmentFileSizes list_segment_files(std::string_view records);

// Throws unless the segment directory below `node_directory` has an intact copy of each file.
void verify_segment_files(const fs::path& node_directory, const SegmentFileSizes& files);

}  // namespace mppctl

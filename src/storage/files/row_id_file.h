#pragma once

// A second copy of the row id column of a segment file. If the segment file is lost, it tells which
// row versions another replica must supply, and at which positions.

#include <filesystem>
#include <string>
#include <vector>

#include "storage/segment.h"

namespace mpp {

// Returns the row id at each position. Throws Error.
std::vector<RowId> read_row_ids(const Segment& segment);

// Returns the content of the row id file for the segment file at `segment_path`, which is read
// only if `known_row_ids` is empty. Throws Error.
std::string encode_row_id_file(const std::filesystem::path& segment_path,
                               std::span<const RowId> known_row_ids = {});

// Throws Error if the file at `path` is missing, is damaged, or belongs to another segment file
// than `segment_file_name`.
std::vector<RowId> read_row_id_file(const std::filesystem::path& path,
                                    std::string_view segment_file_name);

}  // namespace mpp

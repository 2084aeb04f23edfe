#pragma once

// A small file with a second copy at PATH.copy. If one of the two is missing, damaged or an earlier
// version, the other one is read. The first has the format of small_file.h. Functions throw Error.

#include <filesystem>
#include <optional>
#include <string>

namespace mpp {

// Returns nullopt if neither file exists.
std::optional<std::string> read_redundant_file(const std::filesystem::path& path);
// Replaces both files durably. After an interruption, the content is the previous or the new one.
void write_redundant_file(const std::filesystem::path& path, std::string content);
// The caller flushes the directory.
void remove_redundant_file(const std::filesystem::path& path);

}  // namespace mpp

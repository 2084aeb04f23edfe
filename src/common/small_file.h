#pragma once

// Files that are read and replaced whole. Functions throw Error.

#include <filesystem>
#include <optional>
#include <string>

namespace mpp {

// Throws an error that describes errno, unless `has_succeeded`.
void check_file_operation(bool has_succeeded, std::string_view operation,
                          const std::filesystem::path& path);
// Calls fsync on a file or a directory.
void flush_path(const std::filesystem::path& path);
// Replaces the file atomically, and returns when `bytes` survive a power loss.
void replace_file_durably(const std::filesystem::path& path, std::string_view bytes);

// Like replace_file_durably(), but adds a checksum.
void write_small_file(const std::filesystem::path& path, std::string content);
// Verifies that checksum. Returns nullopt if the file does not exist.
std::optional<std::string> read_small_file(const std::filesystem::path& path);

}  // namespace mpp

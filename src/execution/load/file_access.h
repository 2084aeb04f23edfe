#pragma once

// Gives the temporary file of an export the access rights that PostgreSQL's COPY TO would leave.

#include <filesystem>
#include <string>

namespace mpp {

// Creates a file with a new hidden name in `directory`, stores that name in `path`, and returns the
// descriptor, or -1 with errno set. The file is private if it `replaces_file`.
int create_temporary_output(const std::filesystem::path& directory, bool replaces_file,
                            std::string& path);

// Copies the owner, group, mode, ACL and other extended attributes of the file at `source_path`.
// Returns false if this process may not set them all.
bool try_copy_file_access(const std::filesystem::path& source_path, int descriptor);

}  // namespace mpp

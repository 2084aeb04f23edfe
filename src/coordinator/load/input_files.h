#pragma once

// Fixes the files that a COPY reads on the coordinator. Functions throw Error.

#include <sys/stat.h>

#include <string>
#include <vector>

namespace mpp {

struct LocalFile {
  std::string path;
  // At the time of the listing.
  struct stat status;
};

// Does not throw.
bool is_glob(const char* name);

// Returns the file named `pattern`, or else the matches of that glob in byte order. Throws if there
// is no match, if one is not a regular file, or if a directory cannot be searched.
std::vector<LocalFile> list_input_files(const std::string& pattern);

// Returns a descriptor. Throws if the file has been replaced or modified since its listing.
int open_input_file(const LocalFile& file);

}  // namespace mpp

#pragma once

// Expands globs on this machine or in an object store. As in a shell, a wildcard does not match the
// leading period of a name. `**` also matches slashes. Functions throw Error.

#include <string>
#include <vector>

#include "formats/object_store.h"

namespace mpp {

inline bool has_wildcard(std::string_view name) { return name.find_first_of("*?[") != name.npos; }

// These return the matches in byte order. They throw if there is none, if one is not a regular
// file, if a directory cannot be searched, or if a table format's log decides which files count.
std::vector<InputFile> list_local_matches(const std::string& pattern,
                                          const CancelCheck& check_cancel);
std::vector<InputFile> list_object_matches(const std::string& pattern, ObjectStore& store);

}  // namespace mpp

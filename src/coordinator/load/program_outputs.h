#pragma once

// Finds the files that the shell command of an export writes. The server cannot undo what a program
// has published, so a program must never replace the output of another export.

#include <string>
#include <string_view>
#include <vector>

namespace mpp {

inline constexpr std::string_view kNodeIndexPlaceholder = "{node_index}";

// Returns the absolute paths in `command` that contain {node_index}. Returns none if the index may
// also select another output, such as a URL, a relative path or the argument of a script.
std::vector<std::string> list_program_output_paths(std::string_view command);

}  // namespace mpp

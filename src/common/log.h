#pragma once

#include <string_view>

namespace mpp {

// Writes one timestamped line to standard error, which is the server log. Thread-safe.
void write_log(std::string_view message);

}  // namespace mpp

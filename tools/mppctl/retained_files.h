#pragma once

// Explains the failure of a command on a segment file whose table no longer uses it.

#include <string>

#include "mppctl/commands.h"

namespace mppctl {

// If `error_message` names a file or a storage of a dropped, truncated or rewritten table, returns
// a line with the snapshots that retain it. Otherwise, or if this machine has no coordinator that
// answers, returns an empty string.
std::string describe_retaining_snapshots(const std::string& error_message, const Options& options);

}  // namespace mppctl

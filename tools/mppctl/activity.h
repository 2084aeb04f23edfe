#pragma once

#include <string>
#include <vector>

#include "mppctl/server.h"

namespace mppctl {

// Summarizes the views of schema mpp as text. Returns an empty string unless `servers` has a
// running coordinator, and the reason in place of the summary if a query fails.
std::string describe_activity(const std::vector<Server>& servers, const std::string& password);

}  // namespace mppctl

#pragma once

// The kernel "map_constants" replaces a string by the value that a ConstantMap has for it, or by
// NULL. The map is serialized in the `value` of the call.

#include <string>
#include <utility>
#include <vector>

#include "common/value.h"

namespace mpp {

class KernelRegistry;

using ConstantMap = std::vector<std::pair<std::string, Value>>;

void register_constant_map_kernel(KernelRegistry& registry);

}  // namespace mpp

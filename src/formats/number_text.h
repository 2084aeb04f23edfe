#pragma once

#include <string>

#include "formats/file_types.h"

namespace mpp {

// Appends the integer `digits` divided by 10 to the power of `scale`, which is not negative. Throws
// Error if a value of `target` would round it.
void append_exact_number(std::string digits, int scale, const TargetColumn& target,
                         std::string& output);

}  // namespace mpp

#pragma once

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "formats/file_types.h"

namespace mpp {

// Appends the integer `digits` divided by 10 to the power of `scale`, which is not negative. Throws
// Error if a value of `target` would round it.
void append_exact_number(std::string digits, int scale, const TargetColumn& target,
                         std::string& output);

// Returns whether `number` has the form YYYYMMDD. PostgreSQL also reads some epoch seconds as a
// date.
inline bool is_date_number(std::string_view number) {
  return number.size() == sizeof "YYYYMMDD" - 1 && std::ranges::all_of(number, absl::ascii_isdigit);
}

inline std::string describe_unitless_number(std::string_view number) {
  return fmt::format("the number {} has no unit of time", number);
}

}  // namespace mpp

#pragma once

#include <absl/strings/match.h>
#include <unicode/stringoptions.h>
#include <unicode/unistr.h>

#include <algorithm>
#include <string_view>

namespace mpp {

// Returns whether two names in UTF-8 differ at most in the case of their letters.
inline bool is_equal_ignoring_case(std::string_view left, std::string_view right) {
  const auto is_ascii = [](uint8_t byte) { return byte < 0x80; };
  if (std::ranges::all_of(left, is_ascii) || std::ranges::all_of(right, is_ascii))
    return absl::EqualsIgnoreCase(left, right);
  return icu::UnicodeString::fromUTF8(left).caseCompare(icu::UnicodeString::fromUTF8(right),
                                                        U_FOLD_CASE_DEFAULT) == 0;
}

}  // namespace mpp

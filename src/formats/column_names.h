#pragma once

#include <absl/strings/match.h>
#include <unicode/stringoptions.h>
#include <unicode/unistr.h>
#include <unicode/utf8.h>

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

// Returns whether `column_name` may have been created from the `name` of a file's field, although
// they differ: PostgreSQL truncates an identifier to whole characters, and folds its case.
inline bool is_similar_name(std::string_view name, std::string_view column_name) {
  constexpr int32_t kMaxIdentifierBytes = 63;
  if (name.size() > kMaxIdentifierBytes) {
    int32_t length = kMaxIdentifierBytes;
    U8_SET_CP_START(reinterpret_cast<const uint8_t*>(name.data()), 0, length);
    name = name.substr(0, length);
  }
  return is_equal_ignoring_case(name, column_name);
}

}  // namespace mpp

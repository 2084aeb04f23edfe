#pragma once

// Character positions in UTF-8 text, which PostgreSQL has validated.

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>

namespace mpp {

constexpr bool starts_character(char byte) { return (static_cast<uint8_t>(byte) & 0xC0) != 0x80; }

int64_t count_characters(std::string_view text);

// Returns the first `count` characters, or all if there are fewer.
inline std::string_view take_characters(std::string_view text, int64_t count) {
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (starts_character(text[offset]) && count-- <= 0) return text.substr(0, offset);
  }
  return text;
}

inline std::string_view drop_characters(std::string_view text, int64_t count) {
  return text.substr(take_characters(text, count).size());
}

enum class LetterCase : uint8_t { kLower, kUpper };

// Whether set_case_mappings() has been called.
bool has_case_mappings();
// Replaces `output` with `text` in `letter_case`.
void convert_case(std::string_view text, LetterCase letter_case, std::string& output);

}  // namespace mpp

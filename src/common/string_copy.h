#pragma once

#include <cstring>
#include <string_view>

namespace mpp {

// As std::ranges::copy(), but strings of up to 16 bytes take overlapping moves and no call.
// Returns the end of the copy.
inline char* copy_string_bytes(std::string_view text, char* output) {
  const auto copy_ends = [&](size_t width) {
    std::memcpy(output, text.data(), width);
    std::memcpy(output + text.size() - width, text.data() + text.size() - width, width);
  };
  if (text.size() - 8 <= 8) {
    copy_ends(8);
  } else if (text.size() - 4 < 4) {
    copy_ends(4);
  } else if (text.size() > 16) {
    std::memcpy(output, text.data(), text.size());
  } else if (!text.empty()) {
    copy_ends(1);
    output[text.size() / 2] = text[text.size() / 2];
  }
  return output + text.size();
}

}  // namespace mpp

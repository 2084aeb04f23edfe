#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>

namespace mpp {

// The syntax that encloses a value: none, that of PostgreSQL's arrays, or JSON.
enum class Syntax : uint8_t { kField, kArray, kJson };

// Turns the end of `output`, from `offset` on, into a quoted string.
inline void quote_suffix(std::string& output, size_t offset, Syntax syntax) {
  if (std::ranges::none_of(std::string_view(output).substr(offset), [](uint8_t byte) {
        return byte < ' ' || byte == '"' || byte == '\\';
      })) {
    output.insert(offset, 1, '"').push_back('"');
    return;
  }
  const std::string text = output.substr(offset);
  output.resize(offset);
  output += '"';
  for (const char byte : text) {
    if (syntax == Syntax::kJson && static_cast<uint8_t>(byte) < ' ') {
      output += fmt::format("\\u{:04x}", static_cast<int>(byte));
      continue;
    }
    if (byte == '"' || byte == '\\') output += '\\';
    output += byte;
  }
  output += '"';
}

// Replaces the period of the number that ends `output`, from `offset` on.
inline void replace_decimal_point(std::string& output, size_t offset,
                                  std::string_view decimal_point) {
  if (decimal_point == ".") return;
  if (const size_t index = output.find('.', offset); index != output.npos)
    output.replace(index, 1, decimal_point);
}

}  // namespace mpp

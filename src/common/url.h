#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <string_view>

namespace mpp {

inline constexpr std::string_view kObjectUrlPrefix = "s3://";

// Returns the scheme if `name` looks like a URL, or else an empty string. One slash counts too,
// since path libraries collapse two. A relative path of that form needs the prefix "./".
inline std::string_view find_url_scheme(std::string_view name) {
  name = absl::StripLeadingAsciiWhitespace(name);
  const size_t length = name.find(":/");
  if (length == name.npos || !absl::ascii_isalpha(name[0])) return {};
  const std::string_view scheme = name.substr(0, length);
  const auto is_scheme_byte = [](char byte) {
    return absl::ascii_isalnum(byte) || std::string_view("+-.:_").find(byte) != std::string::npos;
  };
  return std::ranges::all_of(scheme, is_scheme_byte) ? scheme : std::string_view();
}

inline bool is_object_url(std::string_view name) { return name.starts_with(kObjectUrlPrefix); }

}  // namespace mpp

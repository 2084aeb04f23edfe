#pragma once

// RE2 cannot be interrupted. A thread that may call PostgreSQL uses its matcher for a long search.

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>

namespace mpp {

struct RegexSearch {
  std::string_view pattern;
  bool ignores_case = false;
  std::string_view text;
  // Whether all matches that do not overlap are needed, or only the first.
  bool is_global = false;
  // Receives the whole match and its groups. A group that took no part has null data.
  std::span<std::string_view> submatches;
};

// Calls `visit` after it has stored each match.
using RegexSearcher = void (*)(const RegexSearch& search, absl::FunctionRef<void()> visit);

// Applies to the calling thread.
void set_interruptible_searcher(RegexSearcher searcher);

}  // namespace mpp

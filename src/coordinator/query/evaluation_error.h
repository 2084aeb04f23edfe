#pragma once

#include <algorithm>

#include "common/error.h"
#include "postgres/cursor_failures.h"

namespace mpp {

// Returns whether the evaluation of an expression can have caused `error`, which is then an error
// of the query only if the query needs that value. Errors of connections, transactions, resources,
// exchanges, operator intervention and storage are not of this kind. Nor is one that has ended an
// open cursor.
inline bool is_evaluation_error(const Error& error) {
  constexpr std::string_view kOtherPrefixes[] = {"08",  "23505", "25", "28", "40", "53",
                                                 "54M", "55",    "57", "58", "72", "XX"};
  return !has_older_cursor_failed() &&
         std::ranges::none_of(kOtherPrefixes, [&](std::string_view prefix) {
           return error.get_info().sqlstate.starts_with(prefix);
         });
}

}  // namespace mpp

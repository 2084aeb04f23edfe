#pragma once

#include <string>
#include <variant>

#include "common/types.h"

namespace mpp {

// One SQL value, in the physical type of its TypeId. std::monostate is NULL. A kNumeric value is
// always a string in PostgreSQL's output format, such as "-12.50" or "NaN".
using Value = std::variant<std::monostate, int64_t, Int128, double, std::string>;

inline bool is_null(const Value& value) { return std::holds_alternative<std::monostate>(value); }

// Returns the microseconds by which intervals compare: a month counts as 30 days.
Int128 get_interval_span(Int128 interval_bits);

// Returns a char(n) value without its trailing spaces.
inline std::string_view trim_padding(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

// Returns <0, 0 or >0 in SQL order. Precondition: neither value is NULL; `id` is not kOpaque.
int compare_values(TypeId id, const Value& left, const Value& right);

}  // namespace mpp

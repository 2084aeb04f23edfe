#pragma once

// Volatile functions without an operand: kFunction expressions with `is_volatile` set.

#include <string_view>

namespace mpp {

inline constexpr std::string_view kRandomFloatFunction = "random";
inline constexpr std::string_view kRandomUuidFunction = "gen_random_uuid";
// These two have one constant argument: the session's time before the query started. They add the
// time that the query has run on the node, so no value depends on the offset of a node's clock.
inline constexpr std::string_view kClockTimeFunction = "clock_timestamp";
inline constexpr std::string_view kClockUuidFunction = "uuidv7";

}  // namespace mpp

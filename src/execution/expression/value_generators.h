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
// For the rows of one task: a random uuid, and their numbers from 1. Two such expressions in one
// projection see the same rows. The data nodes have them from kStoredValueKernelVersion on.
inline constexpr std::string_view kTaskIdFunction = "task_id";
inline constexpr std::string_view kTaskRowNumberFunction = "task_row_number";

}  // namespace mpp

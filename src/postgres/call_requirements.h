#pragma once

#include <cstdint>
#include <optional>

#include "postgres/routine.h"

namespace mpp {

// What an evaluator process needs, besides the forwarded settings, to give the session's results
// for a kPostgresCall. It is serialized in the `value` of the call.
struct CallRequirements {
  // hash_session_time_zone(), if the call may use the session's zone.
  std::optional<uint64_t> session_time_zone_hash;
  // hash_time_zone_files(), if its arguments may name other zones.
  std::optional<uint64_t> time_zone_files_hash;
  // If there are any, the last one replaces the `text` of the call.
  std::vector<Routine> routines;
  // The session's, if the call parses dates or times: the inputs "now" and "today" read it.
  std::optional<int64_t> transaction_start_time;
};

}  // namespace mpp

#pragma once

// The time zone rules of this process. PostgreSQL caches a zone until the process exits, so two
// processes can have different rules even on one machine.

#include <cstdint>
#include <optional>
#include <string>

namespace mpp {

// These two return encode_time_zone() of the rules, or nullopt if the kernels cannot apply them.
const std::optional<std::string>& describe_session_time_zone();
// `name` is resolved as by AT TIME ZONE.
std::optional<std::string> describe_named_time_zone(const std::string& name);

// Returns a hash of the offsets and the abbreviations of the session's time zone.
uint64_t hash_session_time_zone();

// Returns a hash of the names and contents of all time zone files. Unless `is_refreshed`, the
// result may be one second old.
uint64_t hash_time_zone_files(bool is_refreshed = false);

}  // namespace mpp

#pragma once

// PostgreSQL declares AT TIME ZONE and similar functions immutable, but first looks the name of the
// zone up among the abbreviations of TimeZone and timezone_abbreviations. All throw PostgresError.

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

bool takes_zone_name(Oid function_oid);
// Returns the name that a call passes to such a function, or null unless it is a constant.
const char* find_zone_name(Oid function_oid, const List* arguments);

// Returns whether `name` is like 'Europe/Paris'.
bool is_full_zone_name(std::string_view name);
// Returns whether the session gives `name`, which is 'UTC' or a full name, another meaning. The
// TimeZone 'UTC+3' does so for 'UTC'.
bool is_zone_name_redefined(const char* name);

}  // namespace mpp

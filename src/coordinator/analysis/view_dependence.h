#pragma once

// A stored value must be the same in every session and after any DDL, which IMMUTABLE does not
// guarantee. These functions examine the keys, the conditions and the aggregates of the incremental
// view `view_oid`, which the caller has locked. They throw Error or PostgresError.

#include <optional>
#include <string>

#include "postgres/server.h"

namespace mpp {

// Returns a reason if a value can change without a write, so that the view must store no rows.
// Takes 'UTC' and the full names of zones for constants.
std::optional<std::string> find_dependence_reason(Oid view_oid);

// Returns a reason if the session's settings give one of those names another meaning.
std::optional<std::string> find_redefined_zone_reason(Oid view_oid);

}  // namespace mpp

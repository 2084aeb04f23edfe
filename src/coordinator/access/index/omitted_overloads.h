#pragma once

// Without citext's schema in the path, its values are compared as text, and no error occurs. The
// keys of the new rows may be right nevertheless, so their verification does not suffice.

#include <absl/functional/function_ref.h>

#include "postgres/server.h"

extern "C" {
#include "nodes/parsenodes.h"
}

namespace mpp {

// `query` was parsed from `source` with only pg_catalog in the path. Returns null, or the name of a
// function or operator in another schema that the parser could have preferred to a built-in one.
// Considers only the objects of roles that pass `is_relevant_owner`, which is C-style code. Runs no
// code of a user. Throws PostgresError.
const char* find_omitted_overload(Query* query, const char* source,
                                  absl::FunctionRef<bool(Oid)> is_relevant_owner);

}  // namespace mpp

#pragma once

// A worker evaluates the hidden rows with only pg_catalog in search_path (owner_evaluation.h), and
// fails for a name that this path lacks. But without citext's schema, its values are compared as
// text, and no error occurs. The keys of the new rows may be right nevertheless, so their
// verification does not suffice.

#include "postgres/postgres_objects.h"

namespace mpp {

// Throws 42501 if the code of `index` may use the name of a shadowing object (shadowing_objects.h)
// in the current search_path. Reads only the catalog, so a refusal reveals nothing about any row.
// Runs no code of a user.
void check_path_independence(Relation index, bool has_interpreted_comparison);

}  // namespace mpp

#pragma once

#include "execution/expression/regex_search.h"

namespace mpp {

// A RegexSearcher that runs PostgreSQL's matcher with the collation pg_c_utf8. Throws
// PostgresError.
void search_in_postgres(const RegexSearch& search, absl::FunctionRef<void()> visit);

}  // namespace mpp

#pragma once

#include "coordinator/query/postgres_tree.h"

namespace mpp {

// Returns whether `statement` may change a setting between two of its rows: it calls set_config(),
// or a volatile function or BEFORE ROW trigger whose source has such a call, SET or RESET. Throws
// PostgresError.
bool may_change_settings(Query* statement);

}  // namespace mpp

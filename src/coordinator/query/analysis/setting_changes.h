#pragma once

#include "coordinator/query/analysis/postgres_tree.h"

namespace mpp {

// Returns a String for each setting that `statement` may change between two of its rows: by
// set_config(), or by a volatile function whose source has such a call, SET
// or RESET. An empty name stands for any setting. Throws PostgresError.
List* list_changed_settings(Query* statement);

// Returns whether `tree` may read one of `changed_settings`. C-style code.
bool reads_any_setting(void* tree, const List* changed_settings);

}  // namespace mpp

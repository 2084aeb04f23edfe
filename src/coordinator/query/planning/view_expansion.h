#pragma once

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

struct ViewDependencies {
  // The expanded views and their sources.
  List* relation_oids = NIL;
};

// Replaces each reference of the rewritten `statement` to a populated incremental view by its
// definition, as PostgreSQL does for a plain view. C-style code.
ViewDependencies expand_incremental_views(Query* statement);

// Raises an error if PostgreSQL is about to plan a read of an incremental view's own, empty table.
// `index` is that of the range table entry.
void refuse_unexpanded_view(Query& query, int index);

}  // namespace mpp

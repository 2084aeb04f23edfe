#pragma once

#include "coordinator/analysis/postgres_tree.h"
#include "postgres/hook_calls.h"

namespace mpp {

struct ViewDependencies {
  // The expanded views and their sources.
  List* relation_oids = NIL;
};

// Replaces each reference of the rewritten `statement` to a populated incremental view by its
// definition, as PostgreSQL does for a plain view. C-style code.
ViewDependencies expand_incremental_views(Query* statement);

// Does that, and makes the plan depend on those views and on the role.
PlannedStmt* plan_with_expanded_views(PlannerCall call, PlannerStage next_stage);

// Raises an error if PostgreSQL is about to plan a read of an incremental view's own, empty table.
// `index` is that of the range table entry.
void refuse_unexpanded_view(Query& query, int index);

}  // namespace mpp

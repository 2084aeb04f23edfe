#pragma once

// PostgreSQL moves filters into a subquery and removes its unused columns, and applications rely on
// that to avoid errors, such as a division by zero in a group that WHERE excludes. It cannot do
// either for a placeholder. C-style code.

#include "postgres/server.h"

extern "C" {
#include "nodes/pathnodes.h"
}

namespace mpp {

// Returns the `fields` of the subplan whose placeholder `root` plans, after restricting it to the
// rows and columns that the enclosing query reads. That query still applies its filters. Omits the
// filters that read one of `changed_settings`. Precondition: the enclosing query has its paths.
List* push_down_into_subplan(PlannerInfo* root, List* fields, const List* changed_settings);

}  // namespace mpp

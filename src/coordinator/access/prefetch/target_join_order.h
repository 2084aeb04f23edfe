#pragma once

// The rows of an UPDATE or DELETE with a volatile condition or subquery cannot be sorted above its
// joins. They have the lock order of the target's sorted scan (see scan_order.h) if that scan is
// the outer input of every join.

#include "postgres/server.h"

extern "C" {
#include "nodes/pathnodes.h"
}

namespace mpp {

// Replaces the paths of `join` in such a statement by those that keep the target's order. Does
// nothing if the other input has an effect or an order of its own, or if it needs a hash join in
// several batches or quadratic time. Takes the arguments of set_join_pathlist_hook, and reports
// errors with ereport.
void keep_target_order(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner,
                       JoinType type, JoinPathExtraData* extra);

}  // namespace mpp

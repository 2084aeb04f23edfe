#pragma once

#include "coordinator/modify/change_query.h"
#include "execution/plan.h"

namespace mpp {

// The columns of ClaimedInput::deferred_columns; the proposed row of an upsert follows them.
enum DeferredColumn { kDeferredLocator, kDeferredAction, kDeferredRelation, kDeferredColumnCount };

// Turns the optimized plan of a change query into one that applies its rows to `target`:
//
//   change query -> to the old version's node -> claim -> to the new version's node -> write
//
// An exchange is left out if no row has to move. Throws Error or PostgresError.
void set_change_root(QueryPlan& plan, Relation target, const ChangeLayout& layout);

}  // namespace mpp

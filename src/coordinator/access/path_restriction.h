#pragma once

// Keeps PostgreSQL's planner from reading a distributed table by index, by ctid or in a parallel
// worker. Both functions ignore other relations, and report errors with ereport.

#include "postgres/server.h"

extern "C" {
#include "nodes/pathnodes.h"
}

namespace mpp {

void hide_index_scans(Oid relation_oid, RelOptInfo* table);
void restrict_paths(PlannerInfo* root, RelOptInfo* table, RangeTblEntry* entry);

}  // namespace mpp

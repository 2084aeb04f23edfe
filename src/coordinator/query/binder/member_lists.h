#pragma once

// Gives all parts of a statement's plan the same partitions and inheritance children. PostgreSQL's
// planner and the analysis of each distributed subplan read them separately, and the statement's
// lock on a parent does not block ATTACH PARTITION, DETACH PARTITION CONCURRENTLY or INHERIT.

#include <span>

#include "coordinator/analysis/postgres_tree.h"

extern "C" {
#include "nodes/pathnodes.h"
#include "nodes/plannodes.h"
}

namespace mpp {

// Calls `plan` with `query`, and again with a copy as long as the result uses a table that only
// some of the recorded lists of its parent contain. Raises 40001 if that does not end. C-style
// code.
PlannedStmt* plan_with_consistent_members(Query* query,
                                          absl::FunctionRef<PlannedStmt*(Query*)> plan);

// Records a list on which the statement being planned relies: the direct partitions of `parent_oid`
// before pruning, or all its inheritance descendants. `member_oids` may include `parent_oid`.
void record_member_list(Oid parent_oid, std::span<const Oid> member_oids);

// Records the list by which PostgreSQL's planner has expanded `relation`. C-style code.
void record_expanded_members(PlannerInfo* root, const RelOptInfo& relation,
                             const RangeTblEntry& entry);

}  // namespace mpp

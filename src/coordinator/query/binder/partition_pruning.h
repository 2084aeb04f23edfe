#pragma once

#include <vector>

#include "coordinator/analysis/postgres_tree.h"

extern "C" {
#include "nodes/params.h"
#include "nodes/plannodes.h"
#include "utils/rel.h"
}

namespace mpp {

// Returns the OIDs of `table` and of its descendants, and locks them. Omits the partitions that
// cannot have rows for which the conjuncts `restrictions` hold, whose Vars are of range table
// entry 1. Calls record_member_list(). Throws PostgresError.
List* lock_matching_members(Relation table, List* restrictions);

// The same for the execution of a plan that has locked `planned_oids`: returns a subset of those.
// `table` is partitioned. Sets `pruned_oids` to the partitions that `restrictions` exclude, without
// their descendants. Throws PostgresError.
List* prune_planned_partitions(Relation table, List* restrictions, List* planned_oids,
                               std::vector<Oid>& pruned_oids);

// Returns the list of `table_oid` in QueryAnalysis::partition_lists, or NIL.
List* find_partition_list(List* partition_lists, Oid table_oid);
// Merges `member_oids`, which start with the named table, into that table's list. Throws
// PostgresError.
List* add_partition_list(List* partition_lists, List* member_oids);

// Returns the result of `plan`, which plans a statement for the values of `parameters`, or for any
// values if that is null. C-style code.
PlannedStmt* plan_for_parameters(ParamListInfo parameters, absl::FunctionRef<PlannedStmt*()> plan);

// Returns `filter` with the values for which the statement is being planned. Throws PostgresError.
Node* substitute_planned_parameters(Node* filter);

}  // namespace mpp

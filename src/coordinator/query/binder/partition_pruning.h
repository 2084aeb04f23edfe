#pragma once

#include "coordinator/query/analysis/postgres_tree.h"

extern "C" {
#include "nodes/params.h"
#include "nodes/plannodes.h"
#include "utils/rel.h"
}

namespace mpp {

// Returns the OIDs of the partitioned `table` and of its descendants that can have rows for which
// the conjuncts `restrictions` hold, and locks them. Their Vars are of range table entry 1. Throws
// PostgresError.
List* list_matching_partitions(Relation table, List* restrictions);

// Adds the leaves among `member_oids` to the list of `table_oid` in `partition_lists`; see
// QueryAnalysis. Throws PostgresError.
List* add_partition_list(List* partition_lists, Oid table_oid, List* member_oids);

// Returns the result of `plan`, which plans a statement for the values of `parameters`, or for any
// values if that is null. C-style code.
PlannedStmt* plan_for_parameters(ParamListInfo parameters, absl::FunctionRef<PlannedStmt*()> plan);

// Returns `filter` with the values for which the statement is being planned. Throws PostgresError.
Node* substitute_planned_parameters(Node* filter);

}  // namespace mpp

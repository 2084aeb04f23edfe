#pragma once

// A Query that the engine runs, as part of a PostgreSQL plan. C-style code: reports errors with
// ereport.

#include "coordinator/analysis/postgres_tree.h"

extern "C" {
#include "nodes/plannodes.h"
}

namespace mpp {

struct DistributedSubplan {
  Query* query;
  // The custom_private list of its CustomScan.
  List* fields;
  List* invalidation_items;
};

// Returns whether `node` reads a table that has rows on the data nodes.
bool reads_distributed_table(void* node);

// Returns whether the engine can run `query`. If not, sets `*reason` unless it is set already.
bool can_distribute(Query* query, const char** reason);

// As can_distribute(), but returns the subplan or null. The subplan keeps a reference to `query`.
DistributedSubplan* try_distribute(Query* query, const char** reason);

// The plan cache compares this cost. It keeps custom plans for a statement whose parameters prune
// partitions, all of which a generic plan would lock.
Cost estimate_subplan_cost(const DistributedSubplan& subplan);

// Returns the scan that runs `subplan`, and adds its range table entries and its dependencies.
Plan* add_query_scan(PlannedStmt* statement, const DistributedSubplan& subplan);

// Returns the statement whose only node runs `subplan`.
PlannedStmt* make_distributed_statement(const DistributedSubplan& subplan, int cursor_options);

// Returns a Query with the result columns of `subplan`, for which the PostgreSQL planner plans its
// scan.
Query* make_placeholder_query(const DistributedSubplan& subplan);

// Returns one TargetEntry per column of the placeholder, which is range table entry `index`.
List* make_placeholder_targets(const RangeTblEntry& entry, int index);

// Makes `statement` check the privileges of `subplan`, lock its tables and depend on its objects.
void add_subplan_dependencies(PlannedStmt* statement, const DistributedSubplan& subplan);

}  // namespace mpp

#pragma once

// Analyzes the statements of mpp.query_history again, and groups those that differ only in
// constants.

#include "coordinator/query/binder/bound_query.h"
#include "planner/derived/view_candidate.h"

namespace mpp {

struct StatementSample {
  // Rewritten, so it names no plain view.
  Query* query = nullptr;
  // The plan is in the form that match_views() requires.
  BoundQuery bound;
  // One of each for each of bound.tables.
  std::vector<TableInfo> tables;
  std::vector<ScannedRelation> relations;
};

struct StatementGroup {
  // Not empty. They have different texts or parameters.
  std::vector<StatementSample> samples;
  // The ids in mpp.query_history, descending.
  std::vector<uint64_t> statement_ids;
  // Of the statements whose nodes have all reported. Index 1 is for those that have read a view.
  std::array<double, 2> cpu_milliseconds{};
  size_t measured_count = 0;
};

// Returns the groups of aggregating SELECTs that have used the most CPU time. Omits a statement
// unless the current user may see its usage, may assume its role, and may read all rows of its
// tables. Throws Error or PostgresError.
std::vector<StatementGroup> collect_workload();

}  // namespace mpp

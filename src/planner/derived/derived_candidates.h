#pragma once

#include "planner/derived/copy_candidate.h"
#include "planner/derived/derived_table_report.h"
#include "planner/derived/view_candidate.h"

namespace mpp {

// The derived tables that the optimizer may read in place of a query's tables.
struct DerivedCandidates {
  std::vector<CopyCandidate> copies;
  std::vector<ViewCandidate> views;
  // With `views`: indexed by the table_index of the query's own scans.
  std::vector<ScannedRelation> relations;
  // Every legal match is used, whatever its cost.
  bool is_forced = false;
};

}  // namespace mpp

#pragma once

#include "planner/derived/copy_candidate.h"
#include "planner/derived/derived_table_report.h"

namespace mpp {

// The derived tables that the optimizer may read in place of a query's tables.
struct DerivedCandidates {
  std::vector<CopyCandidate> copies;
  // Every legal match is used, whatever its cost.
  bool is_forced = false;
};

}  // namespace mpp

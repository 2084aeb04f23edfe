#pragma once

#include "coordinator/advisor/aggregation.h"
#include "coordinator/advisor/size_estimation.h"

namespace mpp {

// Returns views that may match `aggregation`: one for each connected subset of its tables that has
// the largest, and for each period to which dates and times can be truncated. They have no filter,
// and their keys are columns or periods. Throws Error or PostgresError.
// Precondition: the search path is restricted to pg_catalog.
std::vector<ViewProposal> enumerate_proposals(const Aggregation& aggregation, SizeEstimator& sizes);

}  // namespace mpp

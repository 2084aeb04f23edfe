#pragma once

#include "coordinator/advisor/size_estimation.h"
#include "coordinator/advisor/workload.h"

namespace mpp {

struct ViewAdvice {
  ViewProposal view;
  ViewSize size;
  // The CPU time that the workload would have saved, given the earlier advice.
  double saved_milliseconds = 0;
  // Indexes of the groups that read the view once all advised views exist.
  std::vector<size_t> group_indexes;
};

// Chooses views greedily. Without `max_bytes`, they take at most a fifth of the bytes of the
// workload's tables. Throws Error or PostgresError.
// Precondition: the search path is restricted to pg_catalog.
std::vector<ViewAdvice> select_views(std::span<const StatementGroup> workload,
                                     std::optional<double> max_bytes);

}  // namespace mpp

#pragma once

// Estimates a statement's cost with views that need not exist, by the optimizer's own matching.
// Functions throw Error or PostgresError.

#include "coordinator/advisor/workload.h"
#include "planner/derived/view_candidate.h"

namespace mpp {

struct HypotheticalView {
  std::shared_ptr<const ViewDefinition> definition;
  std::shared_ptr<const ViewPattern> pattern;
  double row_count = 0;
};

// Returns nullopt if CREATE MATERIALIZED VIEW ... WITH (mpp.incremental) would refuse `select`.
std::optional<HypotheticalView> define_hypothetical_view(const std::string& select,
                                                         double row_count);

// Describes the usable views on `table_oids`, which the caller has locked.
std::vector<HypotheticalView> describe_existing_views(std::span<const Oid> table_oids);

struct HypotheticalCost {
  double cost = 0;
  // Indexes of `views`.
  std::set<DerivedTableId> used_indexes;
};

// Each view is assumed to be sorted by its first key, and to have few pending changes.
HypotheticalCost estimate_cost_with_views(const StatementSample& statement,
                                          std::span<const HypotheticalView> views);

}  // namespace mpp

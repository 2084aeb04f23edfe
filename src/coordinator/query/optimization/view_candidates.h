#pragma once

// Describes incremental views to the optimizer. Functions throw Error or PostgresError.

#include <set>

#include "coordinator/derived_catalog/derived_table.h"
#include "coordinator/query/binder/bound_query.h"
#include "planner/derived/derived_candidates.h"

namespace mpp {

// What a view extends when the optimizer binds its rows. All must outlive the optimization.
struct ViewBindingContext {
  BoundQuery& bound;
  Snapshot snapshot;
  // One for each of bound.tables.
  std::vector<TableInfo>& infos;
  DerivedCandidates& candidates;
  // The replicated views whose pending rows one node cannot read or join.
  std::set<Oid>& ungrouped_view_oids;
};

ScannedRelation describe_scanned_relation(const BoundTable& table, Snapshot snapshot);

// Adds the views among the usable `tables` to context.candidates.
void add_view_candidates(std::span<const DerivedTable> tables, const OptimizerOptions& options,
                         const ViewBindingContext& context);

}  // namespace mpp

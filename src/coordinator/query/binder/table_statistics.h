#pragma once

// The optimizer's view of PostgreSQL's statistics. All functions throw Error or PostgresError.

#include "coordinator/query/binder/bound_query.h"
#include "planner/optimizer_input.h"

extern "C" {
#include "utils/rel.h"
}

namespace mpp {

// Also works for a table that was never analyzed. Returns 0 for a relation without storage.
double estimate_table_rows(Relation relation);

// Appends to `infos` an entry for each of bound.tables that has none. Throws if `snapshot` cannot
// read one of those tables.
void describe_new_tables(BoundQuery& bound, Snapshot snapshot, std::vector<TableInfo>& infos);

// The result refers to both arguments.
std::unique_ptr<SelectivityEstimator> make_selectivity_estimator(
    const std::vector<BoundTable>& tables, const std::vector<TableInfo>& infos);

}  // namespace mpp

#pragma once

// Checks the query of an incremental view, and derives what the view stores. Functions throw Error
// or PostgresError.

#include "coordinator/analysis/postgres_tree.h"
#include "planner/derived/definition/view_definition.h"

namespace mpp {

// Returns a copy of the analyzed SELECT of a materialized view.
Query* get_view_query(Oid view_oid);

struct AnalyzedView {
  // The result of normalize_view_query().
  Query* query = nullptr;
  ViewDefinition definition;
  // For each stored column: an expression with the PostgreSQL type of a key or an extreme.
  std::vector<Node*> arguments;
};

// Throws kFeatureNotSupported, with the reason, unless a view of `query` can be incremental.
AnalyzedView analyze_view_query(Query* query);

}  // namespace mpp

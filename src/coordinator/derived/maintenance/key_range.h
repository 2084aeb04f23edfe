#pragma once

// Restricts a plan to the key values that another plan has returned.

#include "coordinator/query/binder/bound_query.h"
#include "planner/derived/definition/change_terms.h"

namespace mpp {

// The rows in which each column `key_indexes[i]` equals element `i` of any of `rows`. The default
// contains all rows.
struct KeyRange {
  std::vector<size_t> key_indexes;
  std::vector<std::vector<Value>> rows;

  [[nodiscard]] bool is_empty() const { return !key_indexes.empty() && rows.empty(); }
};

// `query` emits the columns `key_indexes`, of which none is opaque. Returns a range that contains
// all its rows. Throws Error or PostgresError.
KeyRange fetch_key_range(BoundQuery query, std::vector<size_t> key_indexes);

// Returns a condition for each key of `range`, whose indexes refer to `columns`.
std::vector<Expression> make_range_filters(std::span<const Expression> columns,
                                           const KeyRange& range);
SignedRows select_key_range(const QueryPlan& plan, SignedRows rows, const KeyRange& range);

}  // namespace mpp

#pragma once

// Expresses a query's aggregate by the signed columns of a view.

#include "planner/derived/matching/view_mapping.h"

namespace mpp {

// The contribution of one signed row to a count or a sum. Each expression is linear in the stored
// aggregates, so the rows of an emptied group add up to 0.
struct SignedTerm {
  // Conjuncts on keys.
  std::vector<Expression> filters;
  // The number of values that are not NULL.
  Expression count;
  // The sum of the values that are not NaN. May be absent for a count.
  std::optional<Expression> sum;
  // Further conjuncts for `sum`, which exclude the rows with a NaN factor.
  std::vector<Expression> sum_filters;
  // Adds up to 0 exactly if no value is NaN.
  std::optional<Expression> nan_count;
  // The stored key that determines the scale of `sum`, unless that is fixed.
  std::optional<Expression> scale_class;
};

struct DerivedAggregate {
  // For a count or a sum: the terms of disjoint sets of rows.
  std::vector<SignedTerm> terms;
  // For min, max and any_value: the aggregate. Unless its argument is a stored extreme, it must not
  // read the rows of an emptied group.
  std::optional<BlockAggregate> selection;
  bool is_stored_selection = false;
};

// `aggregate` is in the query's columns. Returns nullopt unless the result is exact.
std::optional<DerivedAggregate> derive_aggregate(const ViewMapping& mapping,
                                                 const BlockAggregate& aggregate);

}  // namespace mpp

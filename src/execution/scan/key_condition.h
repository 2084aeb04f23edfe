#pragma once

#include <optional>

#include "execution/expression.h"
#include "storage/encoding/integer_predicate.h"

namespace mpp {

// A filter on one column, as a condition on the column's stored keys (see EncodedColumn).
struct KeyCondition {
  IntervalSet intervals;
  // The filter's value for a NULL row; nullopt is NULL.
  std::optional<bool> null_result;
};

// Translates comparisons of the column with constants, and their boolean combinations. Returns
// nullopt for other filters. The result is exact if the type is stored as a 64-bit integer (with
// `scale`, for a numeric). Otherwise it covers the order keys of the rows that pass.
// Precondition: `filter` reads only one column, of type `type_id`.
std::optional<KeyCondition> derive_key_condition(const Expression& filter, TypeId type_id,
                                                 int scale);

// Returns the constants of a filter of the form `column = constant` or `column IN (constants)`.
std::optional<Vector> get_lookup_keys(const Expression& filter);

}  // namespace mpp

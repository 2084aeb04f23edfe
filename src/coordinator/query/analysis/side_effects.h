#pragma once

// Whether other code can observe when, and how often, an expression is evaluated. Functions throw
// PostgresError.

#include <cstdint>

namespace mpp {

enum class Effect : uint8_t {
  // Calls no volatile function, other than those that return a random value or the time.
  kNone,
  // Advances a sequence, which only code with an effect of its own can observe.
  kSequence,
  // May read or change anything, including the rows that its statement has written.
  kAny,
};

// `tree` is an expression, a Query or a list of them. Includes the constraints of the domains to
// which it casts, whose volatility PostgreSQL ignores. Does not include the plan of a SubPlan.
Effect find_strongest_effect(void* tree);

}  // namespace mpp

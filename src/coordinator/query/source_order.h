#pragma once

// Whether the rows that a statement writes or locks have an order, on which its outcome may depend.
// The rules are those of "Order of rows" in docs/compatibility.md.

#include "coordinator/analysis/postgres_tree.h"

namespace mpp {

enum class SourceOrder : uint8_t {
  // The rows come from distributed tables, in the order of their arrival.
  kArbitrary,
  // The same, but some rows keep their relative order, like those of a window's partition.
  kPartial,
  kDefined,
};

// For an INSERT, returns the order of its proposed rows. Throws Error or PostgresError.
SourceOrder find_source_order(Query* query);

}  // namespace mpp

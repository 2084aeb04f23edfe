#pragma once

#include "common/integer_range.h"
#include "storage/schema.h"

namespace mpp {

// What a segment's record states about one column, so that the segment can be pruned unopened.
struct ColumnBounds {
  ColumnNumber column_number = 0;
  // The order keys of the non-NULL values; kEmptyRange if there are none.
  IntegerRange range = kEmptyRange;
  bool has_nulls = false;
};

}  // namespace mpp

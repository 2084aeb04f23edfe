#pragma once

#include <span>

#include "common/vector.h"

namespace mpp {

// Returns the rows in nearly ascending order of the integer key with the widest range, so that
// encode_batch() stores the gaps between its values. Rows with close keys may stay out of order,
// and all do if they are few or no key is an integer.
Batch order_rows_by_key(Batch rows, std::span<const size_t> key_indexes);

}  // namespace mpp

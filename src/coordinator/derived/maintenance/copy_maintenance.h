#pragma once

// Writes the rows of a copy. Functions throw Error or PostgresError.

#include "coordinator/derived/catalog/derived_table.h"

namespace mpp {

// Inserts the rows that the source has in `base`.
void fill_copy(const DerivedTable& copy, const DistributedSnapshot& base);

// Applies the changes of the source between copy.base and `new_base`. Returns the number of
// inserted and deleted rows.
uint64_t advance_copy(const DerivedTable& copy, const DistributedSnapshot& new_base);

}  // namespace mpp

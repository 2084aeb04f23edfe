#pragma once

#include "common/vector.h"
#include "formats/arrow_module.h"

namespace mpp {

// `arrays` is flat, and has PostgreSQL's datums of arrays of column.type_id. Appends the levels of
// a Parquet list for each row to `output`, and returns the elements that are not NULL. Throws Error
// for an array that is no list.
Vector unnest_arrays(const Vector& arrays, const OutputColumn& column, ColumnValues& output);

}  // namespace mpp

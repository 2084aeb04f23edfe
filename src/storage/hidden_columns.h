#pragma once

// The bigint columns that every segment has beside the table's own: the row id and the origin.

#include <span>

#include "common/vector.h"
#include "storage/schema.h"

namespace mpp {

ColumnSchema get_hidden_column(ColumnNumber column_number);
Vector make_row_id_vector(std::span<const RowId> row_ids);

}  // namespace mpp

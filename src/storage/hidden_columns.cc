#include "storage/hidden_columns.h"

#include <algorithm>

namespace mpp {

ColumnSchema get_hidden_column(ColumnNumber column_number) {
  return {.column_number = column_number, .type = {.id = TypeId::kInt64}};
}

Vector make_row_id_vector(std::span<const RowId> row_ids) {
  Vector vector = make_flat_vector(TypeId::kInt64, row_ids.size());
  std::ranges::copy(row_ids, vector.get_values<RowId>());
  vector.range = compute_range(vector);
  return vector;
}

}  // namespace mpp

#include "storage/column_bounds.h"

#include "storage/encoding/order_key.h"

namespace mpp {

ColumnBounds compute_column_bounds(ColumnNumber column_number, const Vector& flat) {
  const IntegerRange range = visit_physical_type(flat.physical_type, [&]<typename T>() {
    if constexpr (std::is_same_v<T, int64_t>) return compute_range(flat).value_or(kEmptyRange);
    std::vector<T> buffer;
    return compute_order_key_bounds(flat.type_id,
                                    get_non_null_values(flat, 0, flat.row_count, buffer));
  });
  return {column_number, range,
          flat.nulls && std::memchr(flat.nulls.get(), 1, flat.row_count) != nullptr};
}

std::vector<int64_t> compute_order_keys(const Vector& flat) {
  std::vector<int64_t> keys(flat.row_count);
  visit_physical_type(flat.physical_type, [&]<typename T>() {
    std::transform(flat.get_values<T>(), flat.get_values<T>() + flat.row_count, keys.begin(),
                   [&](T value) { return get_order_key(flat.type_id, value); });
  });
  return keys;
}

}  // namespace mpp

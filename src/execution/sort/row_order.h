#pragma once

// Ordering of rows by sort keys, as PostgreSQL orders them.

#include <span>
#include <vector>

#include "common/vector.h"
#include "execution/plan.h"

namespace mpp {

struct OrderColumn {
  size_t column_index = 0;
  bool is_descending = false;
  bool are_nulls_first = false;
  const Collator* collator = nullptr;
};

inline OrderColumn make_order_column(size_t column_index, const SortKey& key) {
  return {column_index, key.is_descending, key.are_nulls_first, find_collator(key.collation)};
}

// Returns the row indexes of `rows` in sorted order. The order of equal rows is unspecified.
std::vector<uint32_t> sort_rows(const Batch& rows, std::span<const OrderColumn> order);

// Returns <0, 0 or >0. Too slow to call for every row.
int compare_rows(const Batch& left, uint32_t left_row, const Batch& right, uint32_t right_row,
                 std::span<const OrderColumn> order);

// Returns the rows of `column` that do not sort after `threshold`, a vector with one row.
std::vector<uint32_t> select_rows_up_to(const Vector& column, const Vector& threshold,
                                        OrderColumn order);

// Sets is_changed[row] to 1 where the row differs from its predecessor; NULLs are equal. Row 0 is
// compared with the one row of `previous_row`.
void mark_changed_rows(const Vector& column, const Vector& previous_row, uint8_t* is_changed);

// Compares the non-NULL rows of one vector.
class RowComparator {
 public:
  explicit RowComparator(const Vector& column);
  // Returns <0, 0 or >0 in ascending order.
  [[nodiscard]] int compare(uint32_t left_row, uint32_t right_row) const;

 private:
  Vector keys_;
};

// Returns a flat vector whose physical values have the SQL order of `column`. The exception is a
// numeric held as text, which needs compare_numeric_text().
Vector make_comparable(const Vector& column);

inline bool is_numeric_text(const Vector& vector) {
  return vector.type_id == TypeId::kNumeric && vector.physical_type == PhysicalType::kString;
}

}  // namespace mpp

#include "execution/sort/row_order.h"

#include <functional>

#include "common/decimal.h"
#include "common/hash.h"
#include "execution/expression/vector_operations.h"
#include "storage/encoding/order_key.h"

namespace mpp {
namespace {

// Calls function(left values, right values, compare) for two results of make_comparable() that have
// the same representation; compare(a, b) returns <0, 0 or >0.
template <typename Function>
decltype(auto) visit_comparable(const Vector& left, const Vector& right, Function function) {
  if (is_numeric_text(left)) {
    return function(left.get_values<std::string_view>(), right.get_values<std::string_view>(),
                    compare_numeric_text);
  }
  return visit_physical_type(left.physical_type, [&]<typename T>() {
    return function(left.get_values<T>(), right.get_values<T>(), [](T left_value, T right_value) {
      if constexpr (std::is_same_v<T, std::string_view>) {
        return left_value.compare(right_value);
      } else {
        return static_cast<int>(left_value > right_value) - (left_value < right_value);
      }
    });
  });
}

std::pair<Vector, Vector> make_comparable_pair(Vector left, Vector right) {
  if (left.type_id == TypeId::kNumeric) unify_numerics(left, right);
  return {make_comparable(left), make_comparable(right)};
}

}  // namespace

Vector make_comparable(const Vector& column) {
  if (column.type_id == TypeId::kNumeric) return flatten_vector(column);
  if (!is_float(column.type_id)) return flatten_vector(normalize_keys(column));
  const Vector flat = flatten_vector(column);
  Vector keys = generate_vector<int64_t>(
      TypeId::kInt64, flat.row_count,
      [values = flat.get_values<double>()](size_t row) { return get_order_key({}, values[row]); });
  keys.nulls = flat.nulls;
  return keys;
}

int compare_rows(const Batch& left, uint32_t left_row, const Batch& right, uint32_t right_row,
                 std::span<const OrderColumn> order) {
  for (const OrderColumn& key : order) {
    const Vector& left_column = left.columns[key.column_index];
    const Value left_value = left_column.get_value(left_row);
    const Value right_value = right.columns[key.column_index].get_value(right_row);
    if (is_null(left_value) != is_null(right_value)) {
      return is_null(left_value) == key.are_nulls_first ? -1 : 1;
    }
    if (is_null(left_value)) continue;
    const auto get_text = [&](const Value& value) {
      const std::string_view text = std::get<std::string>(value);
      return left_column.type_id == TypeId::kBpchar ? trim_padding(text) : text;
    };
    const int result = key.collator != nullptr
                           ? key.collator->compare(get_text(left_value), get_text(right_value))
                           : compare_values(left_column.type_id, left_value, right_value);
    if (result != 0) return (result < 0) != key.is_descending ? -1 : 1;
  }
  return 0;
}

std::vector<uint32_t> select_rows_up_to(const Vector& column, const Vector& threshold,
                                        OrderColumn order) {
  const auto [keys, limit] = make_comparable_pair(column, threshold);
  const bool is_limit_null = limit.is_null(0);
  const bool are_nulls_kept = order.are_nulls_first || is_limit_null;
  const uint8_t* nulls = keys.nulls.get();
  std::vector<uint32_t> rows(keys.row_count);
  size_t count = 0;
  const auto select = [&](const auto* values, const auto* limit_value, auto compare) {
    for (uint32_t row = 0; row < rows.size(); ++row) {
      rows[count] = row;
      if (nulls != nullptr && nulls[row] != 0) {
        count += are_nulls_kept;
      } else if (is_limit_null) {
        count += !order.are_nulls_first;
      } else {
        const int result = compare(values[row], *limit_value);
        count += order.is_descending ? result >= 0 : result <= 0;
      }
    }
  };
  if (order.collator != nullptr) {
    select(keys.get_values<std::string_view>(), limit.get_values<std::string_view>(),
           std::bind_front(&Collator::compare, order.collator));
  } else {
    visit_comparable(keys, limit, select);
  }
  rows.resize(count);
  return rows;
}

void mark_changed_rows(const Vector& column, const Vector& previous_row, uint8_t* is_changed) {
  const auto [keys, previous] = make_comparable_pair(column, previous_row);
  const uint8_t* nulls = keys.nulls.get();
  bool was_null = previous.is_null(0);
  visit_comparable(keys, previous, [&](const auto* values, const auto* predecessor, auto compare) {
    for (uint32_t row = 0; row < column.row_count; ++row) {
      const bool is_null = nulls != nullptr && nulls[row] != 0;
      is_changed[row] |=
          is_null || was_null ? is_null != was_null : compare(values[row], *predecessor) != 0;
      was_null = is_null;
      predecessor = values + row;
    }
  });
}

RowComparator::RowComparator(const Vector& column) : keys_(make_comparable(column)) {}

int RowComparator::compare(uint32_t left_row, uint32_t right_row) const {
  return visit_comparable(keys_, keys_, [&](const auto* values, const auto*, auto compare) -> int {
    return compare(values[left_row], values[right_row]);
  });
}

}  // namespace mpp

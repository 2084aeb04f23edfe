#include "storage/table/cluster_order.h"
#include "common/integer_range.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>
#include <utility>

namespace mpp {
namespace {

// Returns false, with `order` unchanged, if the values are too sparse for a counting sort.
bool try_counting_sort(const Vector& column, std::span<uint32_t> order) {
  const std::optional<IntegerRange> range = compute_range(column);
  if (!range) return true;
  const uint64_t width = static_cast<uint64_t>(range->max) - static_cast<uint64_t>(range->min);
  if (width > 4 * order.size()) return false;
  const int64_t* values = column.get_values<int64_t>();
  std::vector<uint32_t> offsets(width + 2);
  for (const uint32_t row : order) ++offsets[values[row] - range->min + 1];
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  const std::vector<uint32_t> input(order.begin(), order.end());
  for (const uint32_t row : input) order[offsets[values[row] - range->min]++] = row;
  return true;
}

// Returns false, with `order` unchanged, if a value and an index do not fit in 64 bits together.
bool try_packed_sort(const Vector& column, std::span<uint32_t> order) {
  const IntegerRange range = compute_range(column).value_or(IntegerRange());
  if (get_span(range) > UINT32_MAX) return false;
  std::vector<uint64_t> entries(order.size());
  for (size_t index = 0; index < order.size(); ++index) {
    const uint64_t distance = column.get_values<int64_t>()[order[index]] - range.min;
    entries[index] = distance << 32 | index;
  }
  hwy::VQSort(entries.data(), entries.size(), hwy::SortAscending());
  for (uint64_t& entry : entries) entry = order[static_cast<uint32_t>(entry)];
  std::ranges::copy(entries, order.begin());
  return true;
}

// Sorts the non-NULL rows in `order` stably.
template <typename T>
void sort_by_values(const Vector& column, std::span<uint32_t> order) {
  const auto get_key = [values = column.get_values<T>()](uint32_t row) {
    if constexpr (std::is_same_v<T, double>) {
      if (std::isnan(values[row])) return std::numeric_limits<double>::infinity();
    }
    return values[row];
  };
  if (std::ranges::is_sorted(order, {}, get_key)) return;
  if (std::is_same_v<T, int64_t> &&
      (try_counting_sort(column, order) || try_packed_sort(column, order))) {
    return;
  }
  std::vector<std::pair<T, uint32_t>> entries;
  entries.reserve(order.size());
  for (const uint32_t row : order) entries.emplace_back(get_key(row), row);
  std::ranges::stable_sort(entries, {}, &std::pair<T, uint32_t>::first);
  for (size_t index = 0; index < order.size(); ++index) order[index] = entries[index].second;
}

}  // namespace

std::vector<uint32_t> compute_cluster_order(std::span<const Vector> key_columns,
                                            uint32_t row_count) {
  std::vector<uint32_t> order(row_count);
  std::iota(order.begin(), order.end(), 0);
  // One stable pass per column, from the least significant.
  for (auto column = key_columns.rbegin(); column != key_columns.rend(); ++column) {
    auto nulls_begin = order.end();
    if (column->nulls) {
      nulls_begin = std::stable_partition(order.begin(), order.end(),
                                          [&](uint32_t row) { return column->nulls[row] == 0; });
    }
    visit_physical_type(column->physical_type, [&]<typename T>() {
      sort_by_values<T>(*column, {order.begin(), nulls_begin});
    });
  }
  return order;
}

}  // namespace mpp

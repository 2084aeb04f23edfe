#include "execution/exchange/key_order.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>

#include "common/integer_range.h"
#include "common/min_and_max.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

// Ordering n rows saves about log2(n) - 3 bits of each.
constexpr uint32_t kMinRowCount = 128;
// A sorted word has 32 bits: the highest bits of the key, then the row index. With more rows, too
// few bits of the key would remain to tell them apart, so they are sorted in runs.
constexpr uint32_t kMaxRunRowCount = 1 << 15;

void sort_run(const int64_t* keys, IntegerRange bounds, uint32_t first_row,
              std::span<uint32_t> row_indexes) {
  const int index_width = std::bit_width(row_indexes.size() - 1);
  const int key_shift = std::max<int>(std::bit_width(get_span(bounds)) + index_width - 32, 0);
  uint32_t* words = row_indexes.data();
  for_each_row(row_indexes.size(), [=, min = static_cast<uint64_t>(bounds.min)](size_t row) {
    words[row] = (keys[first_row + row] - min) >> key_shift << index_width | row;
  });
  hwy::VQSort(words, row_indexes.size(), hwy::SortAscending());
  for_each_row(row_indexes.size(), [=, mask = (uint32_t{1} << index_width) - 1](size_t index) {
    words[index] = first_row + (words[index] & mask);
  });
}

}  // namespace

Batch order_rows_by_key(Batch rows, std::span<const size_t> key_indexes) {
  if (rows.row_count < kMinRowCount) return rows;
  const int64_t* keys = nullptr;
  IntegerRange bounds;
  for (const size_t index : key_indexes) {
    Vector& column = rows.columns[index];
    if (column.physical_type != PhysicalType::kInt64 || column.layout == Layout::kConstant)
      continue;
    column = flatten_vector(column);
    const IntegerRange range = find_min_and_max(column.get_values<int64_t>(), rows.row_count);
    if (get_span(range) <= get_span(bounds)) continue;
    keys = column.get_values<int64_t>();
    bounds = range;
  }
  if (keys == nullptr || std::is_sorted(keys, keys + rows.row_count)) return rows;
  const std::shared_ptr<uint32_t[]> row_indexes = allocate_array<uint32_t>(rows.row_count);
  for (uint32_t row = 0; row < rows.row_count; row += kMaxRunRowCount) {
    sort_run(keys, bounds, row,
             {row_indexes.get() + row, std::min(kMaxRunRowCount, rows.row_count - row)});
  }
  return select_rows(rows, {row_indexes.get(), rows.row_count});
}

}  // namespace mpp

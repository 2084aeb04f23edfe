#include "execution/exchange/key_order.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "common/integer_range.h"
#include "common/min_and_max.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

// Ordering n rows saves about log2(n) - 4 bits of each.
constexpr uint32_t kMinRowsPerPartition = 64;

struct OrderKey {
  // Flat.
  Vector values;
  IntegerRange bounds;
};

// Returns whether the first and the last rows each cover a small part of `bounds`, so that the
// column is encoded in narrow blocks.
bool is_clustered(const Vector& flat, IntegerRange bounds) {
  constexpr uint32_t kSampleRowCount = kMinRowsPerPartition;
  constexpr uint64_t kMinNarrowingFactor = 16;
  const int64_t* values = flat.get_values<int64_t>();
  const IntegerRange first = find_min_and_max(values, kSampleRowCount);
  const IntegerRange last =
      find_min_and_max(values + flat.row_count - kSampleRowCount, kSampleRowCount);
  const bool are_disjoint = first.max < last.min || last.max < first.min;
  return are_disjoint &&
         std::max(get_span(first), get_span(last)) < get_span(bounds) / kMinNarrowingFactor;
}

// The bounds are equal if no integer key is out of order, or ordering would scatter a clustered
// column. Precondition: there are at least kMinRowsPerPartition rows.
OrderKey choose_order_key(const Batch& rows, std::span<const size_t> key_indexes) {
  OrderKey widest;
  for (size_t index = 0; index < rows.columns.size(); ++index) {
    const Vector& column = rows.columns[index];
    if (column.physical_type != PhysicalType::kInt64 || column.layout == Layout::kConstant)
      continue;
    Vector values = flatten_vector(column);
    const IntegerRange bounds = find_min_and_max(values.get_values<int64_t>(), rows.row_count);
    if (std::ranges::count(key_indexes, index) == 0) {
      if (is_clustered(values, bounds)) return {};
    } else if (get_span(bounds) > get_span(widest.bounds)) {
      widest = {std::move(values), bounds};
    }
  }
  const int64_t* keys = widest.values.get_values<int64_t>();
  return std::is_sorted(keys, keys + widest.values.row_count) ? OrderKey() : widest;
}

}  // namespace

// One counting sort both partitions and orders the rows: each partition has a bucket for each range
// of the key, with one or two rows on average. Ordering within a bucket would save under a bit per
// row.
RowPartitions partition_in_key_order(std::vector<uint64_t> partition_indexes,
                                     size_t partition_count, const Batch& rows,
                                     std::span<const size_t> key_indexes) {
  const size_t mean_row_count = rows.row_count / partition_count;
  const OrderKey key =
      mean_row_count < kMinRowsPerPartition ? OrderKey() : choose_order_key(rows, key_indexes);
  const uint64_t key_span = get_span(key.bounds);
  if (key_span == 0)
    return partition_rows(std::move(partition_indexes), partition_count, std::identity());
  const int shift = std::bit_width(key_span / mean_row_count);
  const uint64_t bucket_count = (key_span >> shift) + 1;
  for_each_row(rows.row_count,
               [=, buckets = partition_indexes.data(), values = key.values.get_values<int64_t>(),
                min = static_cast<uint64_t>(key.bounds.min)](size_t row) {
                 buckets[row] = buckets[row] * bucket_count + ((values[row] - min) >> shift);
               });
  RowPartitions partitions =
      partition_rows(std::move(partition_indexes), partition_count * bucket_count, std::identity());
  for (size_t index = 1; index <= partition_count; ++index) {
    partitions.offsets[index] = partitions.offsets[index * bucket_count];
  }
  partitions.offsets.resize(partition_count + 1);
  return partitions;
}

}  // namespace mpp

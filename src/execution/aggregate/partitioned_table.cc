#include "execution/aggregate/partitioned_table.h"

#include <algorithm>
#include <bitset>
#include <utility>

#include "common/hash.h"
#include "common/integer_range.h"
#include "execution/containers/batch_buffer.h"

namespace mpp {
namespace {

// A table is first considered for partitioning at twice this size, and then whenever it doubles.
constexpr uint32_t kMinCheckedGroupCount = 1 << 14;
// Partitioning costs about as much as the cache misses of a table of this size.
constexpr size_t kMinPartitionedByteCount = 3 << 20;
// The first estimate of a table's growth must be this high, because it is the least reliable.
constexpr double kMinFirstGrowthFactor = 8;
// An array with this many slots stays in the cache.
constexpr uint64_t kMaxCachedKeySpan = 1 << 18;

// A DenseTable is first considered at this number of groups, and then whenever it doubles.
constexpr uint32_t kMinDenseGroupCount = 1 << 12;
// With fewer possible keys per group, the lookup array of an AggregationTable is as good. With
// more, finding the used slots costs more than hashing.
constexpr uint64_t kMinDenseKeysPerGroup = 4;
constexpr uint64_t kMaxDenseKeysPerGroup = 1024;
// With more rows per group, the table is unlikely to outgrow the cache.
constexpr uint64_t kMaxDenseRowsPerGroup = 2;

// Returns whether the rows of `batch` visit few cache lines of a table, because their keys repeat
// or are close to each other.
bool has_local_keys(const Batch& batch, std::span<const size_t> key_indexes) {
  double key_span = 1;
  for (const size_t index : key_indexes) {
    const Vector& key = batch.columns[index];
    key_span *= is_plain_integer(key.type_id)
                    ? 1.0 + static_cast<double>(get_span(compute_bounds(decode_dictionary(key))))
                    : kMaxCachedKeySpan + 1;
  }
  if (key_span <= kMaxCachedKeySpan) return true;
  std::bitset<1 << 15> seen_hashes;
  for (const uint64_t hash : hash_batch(batch, key_indexes)) {
    seen_hashes.set(spread_hash(hash) >> 49);
  }
  return seen_hashes.count() < std::min(batch.row_count, kBatchRowCount) / 2;
}

}  // namespace

PartitionedTable::PartitionedTable(const Aggregation& aggregation,
                                   SharedPartitionScheme* shared_scheme)
    : aggregation_(aggregation),
      shared_scheme_(shared_scheme),
      single_table_(std::in_place, aggregation),
      next_dense_check_group_count_(aggregation.is_sum_by_integer() ? kMinDenseGroupCount
                                                                    : UINT32_MAX) {
  single_table_->allow_duplicates();
}

bool PartitionedTable::needs_partitions(const Batch& batch) {
  const uint32_t group_count = single_table_->get_group_count();
  if (group_count < std::max(2 * checked_group_count_, kMinCheckedGroupCount) ||
      single_table_->is_appending())
    return false;
  const uint32_t added_count = group_count - std::exchange(checked_group_count_, group_count);
  const uint64_t row_count = input_row_count_ - std::exchange(checked_row_count_, input_row_count_);
  // Uniform keys that are new at this rate have this many times the current number of values.
  const double growth_factor =
      added_count == group_count
          ? 1
          : static_cast<double>(row_count) / static_cast<double>(row_count - added_count + 1);
  if (group_count < 4 * kMinCheckedGroupCount && growth_factor < kMinFirstGrowthFactor)
    return false;
  const auto has_numeric_text = [&](const AggregateDefinition& call) {
    return call.result_type == TypeId::kNumeric &&
           batch.columns[*call.argument_index].physical_type == PhysicalType::kString;
  };
  // Partitioning does not speed up the interning of keys, so it is useless if one interned key has
  // nearly as many values as there are groups.
  return growth_factor * static_cast<double>(single_table_->get_byte_count()) >=
             kMinPartitionedByteCount &&
         single_table_->get_max_interned_count() < group_count - group_count / 64 &&
         PartitionScheme::supports_aggregation(aggregation_) &&
         std::ranges::none_of(aggregation_.calls, has_numeric_text) &&
         !has_local_keys(batch, aggregation_.key_indexes);
}

std::optional<IntegerRange> PartitionedTable::find_dense_key_range(const Batch& batch) {
  const uint64_t group_count = single_table_->get_group_count();
  if (group_count < next_dense_check_group_count_) return std::nullopt;
  next_dense_check_group_count_ = 2 * group_count;
  if (input_row_count_ > kMaxDenseRowsPerGroup * group_count ||
      single_table_->get_max_interned_count() > 0) {
    return std::nullopt;
  }
  const Batch results = aggregation_.aggregate_single_rows(batch);
  if (!DenseFormat().try_add_batch(results)) return std::nullopt;
  const IntegerRange range = compute_bounds(decode_dictionary(results.columns[0]));
  const uint64_t keys_per_group = get_span(range) / group_count;
  const bool is_dense =
      keys_per_group >= kMinDenseKeysPerGroup && keys_per_group <= kMaxDenseKeysPerGroup &&
      DenseTable::estimate_byte_count(aggregation_.calls.size(), range, {}) <=
          ResultBuffer::kMaxDensePartitionBytes * PartitionedRows::kPartitionCount;
  // Clustered keys with a few outliers only seem to be spread over their range.
  return is_dense && PartitionScheme::choose_key_shift(results.columns[0]) ? std::optional(range)
                                                                           : std::nullopt;
}

void PartitionedTable::create_buffer(const Batch& sample,
                                     std::optional<IntegerRange> dense_key_range) {
  const bool is_dense = dense_key_range.has_value();
  buffer_ = std::make_unique<ResultBuffer>(
      shared_scheme_ != nullptr ? shared_scheme_->get_scheme(aggregation_, sample, is_dense)
                                : std::make_shared<PartitionScheme>(aggregation_, sample, is_dense),
      sample, dense_key_range);
}

void PartitionedTable::move_groups_to_buffer(std::optional<IntegerRange> dense_key_range) {
  known_group_count_ = single_table_->get_group_count();
  for (Batch results; single_table_->read_results(results, kMinCheckedGroupCount);) {
    if (!buffer_) create_buffer(results, dense_key_range);
    buffer_->add_results(results);
  }
  single_table_.reset();
  // Single rows need fewer bits than sums and counts.
  if (!aggregation_.calls.empty()) buffer_->reset_layout();
}

void PartitionedTable::buffer_results(const Batch& results) {
  if (!buffer_) create_buffer(results, std::nullopt);
  single_table_.reset();
  input_row_count_ += results.row_count;
  buffer_->add_results(results);
}

void PartitionedTable::merge_buffered_rows() {
  if (!buffer_) return single_table_->remove_duplicates();
  known_group_count_ = buffer_->merge_rows();
}

void PartitionedTable::add_batch(const Batch& batch) {
  if (batch.row_count == 0) return;
  if (single_table_) {
    const std::optional<IntegerRange> dense_key_range = find_dense_key_range(batch);
    if (dense_key_range || needs_partitions(batch)) move_groups_to_buffer(dense_key_range);
  }
  input_row_count_ += batch.row_count;
  if (single_table_) {
    single_table_->add_batch(batch);
    return;
  }
  buffer_->add_results(aggregation_.aggregate_single_rows(batch));
  buffer_->limit_size();
}

uint64_t PartitionedTable::get_group_count() const {
  return buffer_ ? known_group_count_ : single_table_->get_group_count();
}

bool PartitionedTable::read_results(Batch& results, uint32_t max_row_count) {
  if (!buffer_) return single_table_->read_results(results, max_row_count);
  if (!reader_) reader_.emplace(*buffer_);
  return reader_->read_results(results, max_row_count);
}

}  // namespace mpp

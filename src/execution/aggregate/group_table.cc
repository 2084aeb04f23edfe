#include "execution/aggregate/group_table.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace mpp {
namespace {

// The input's order is tested each time the groups double, between these counts.
constexpr uint64_t kMinCheckedGroupCount = 1 << 10;
constexpr uint64_t kMaxCheckedGroupCount = 1 << 17;
// Runs are merged when they have this many further rows per group, within the two limits. The upper
// one bounds the time of one merge.
constexpr uint64_t kBufferedRowsPerGroup = 8;
constexpr uint64_t kMinBufferedRowCount = 1 << 22;
constexpr uint64_t kMaxBufferedRowCount = 1 << 24;
// Reserved for each merged group of a RangeAggregation, which one batch can move to a hash table.
constexpr size_t kLookupBytesPerGroup = 16;
// The first batch that is moved to a ResultBuffer is the sample for its scheme.
constexpr uint32_t kBufferedBatchRowCount = 1 << 13;

// A table with fewer groups and bytes than this is mostly fixed overhead, which emptying keeps.
constexpr uint32_t kMinEmptiedGroupCount = 256;
constexpr size_t kMinEmptiedByteCount = 16 << 20;

}  // namespace

GroupTable::GroupTable(const Aggregation& aggregation, SharedPartitionScheme* shared_scheme)
    : aggregation_(aggregation),
      shared_scheme_(shared_scheme),
      lookup_table_(std::make_unique<PartitionedTable>(aggregation, shared_scheme)),
      next_check_group_count_(RangeAggregation::supports_aggregation(aggregation)
                                  ? kMinCheckedGroupCount
                                  : UINT64_MAX) {}

bool GroupTable::try_start_ranges(const Batch& batch) {
  const uint64_t group_count = lookup_table_->get_group_count();
  if (group_count < next_check_group_count_ || group_count > kMaxCheckedGroupCount) return false;
  next_check_group_count_ = 2 * std::bit_floor(group_count);
  Batch results = aggregation_.aggregate_single_rows(batch);
  const std::optional<size_t> key_index =
      RangeAggregation::choose_ordered_key(aggregation_, results, group_count);
  if (!key_index) return false;
  auto ranges = std::make_unique<RangeAggregation>(aggregation_, *key_index);
  if (!ranges->try_add_results(results)) return false;

  ranges_ = std::move(ranges);
  merging_aggregation_ = aggregation_.get_merging_aggregation();
  const std::unique_ptr<PartitionedTable> old_table = std::move(lookup_table_);
  while (old_table->read_results(results)) {
    range_group_count_ += results.row_count;
    add_results(results);
  }
  return true;
}

void GroupTable::add_results(const Batch& results) {
  if (ranges_) {
    if (ranges_->try_add_results(results)) return;
    lookup_table_ = std::make_unique<PartitionedTable>(*merging_aggregation_, shared_scheme_);
    for (Batch groups; ranges_->read_results(groups, kBatchRowCount);) {
      lookup_table_->add_batch(groups);
    }
    ranges_ = nullptr;
  }
  lookup_table_->add_batch(results);
}

void GroupTable::add_batch(const Batch& batch) {
  if (batch.row_count == 0) return;
  input_row_count_ += batch.row_count;
  if (!merging_aggregation_) {
    if (!try_start_ranges(batch)) lookup_table_->add_batch(batch);
    return;
  }
  add_results(aggregation_.aggregate_single_rows(batch));
  if (ranges_ && ranges_->get_buffered_row_count() >
                     range_group_count_ + std::clamp(kBufferedRowsPerGroup * range_group_count_,
                                                     kMinBufferedRowCount, kMaxBufferedRowCount)) {
    merge_buffered_rows();
  }
}

void GroupTable::merge_buffered_rows() {
  if (!ranges_) return lookup_table_->merge_buffered_rows();
  range_group_count_ = ranges_->merge_runs();
}

bool GroupTable::try_merge_runs() {
  if (!ranges_ || ranges_->get_buffered_row_count() < 2 * range_group_count_) return false;
  merge_buffered_rows();
  return true;
}

ResultBuffer& GroupTable::buffer_groups() {
  if (has_buffer()) return *lookup_table_->get_buffer();
  auto table = std::make_unique<PartitionedTable>(aggregation_, shared_scheme_);
  for (Batch results; read_results(results, kBufferedBatchRowCount);)
    table->buffer_results(results);
  ranges_ = nullptr;
  lookup_table_ = std::move(table);
  return *lookup_table_->get_buffer();
}

size_t GroupTable::get_byte_count() const {
  return ranges_ ? ranges_->get_byte_count() + range_group_count_ * kLookupBytesPerGroup
                 : lookup_table_->get_byte_count();
}

bool BudgetedTable::add_batch(const Batch& batch) {
  table.add_batch(batch);
  if (reservation.resize(table.get_byte_count()) ||
      (table.try_merge_runs() && reservation.resize(table.get_byte_count()))) {
    return true;
  }
  return table.get_group_count() <
         (table.get_byte_count() < kMinEmptiedByteCount ? kMinEmptiedGroupCount : 2);
}

}  // namespace mpp

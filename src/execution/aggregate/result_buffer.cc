#include "execution/aggregate/result_buffer.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "common/integer_range.h"
#include "execution/aggregate/key_encoder.h"
#include "execution/long_computation.h"

namespace mpp {
namespace {

constexpr uint32_t kPartitionCount = PartitionedRows::kPartitionCount;
// A merge is considered when the rows have this size, and then whenever they have doubled.
constexpr size_t kMinMergedByteCount = 32 << 20;
// It takes place if it leaves at most this fraction of a sampled partition's rows.
constexpr double kMaxRemainingFraction = 0.4;
constexpr size_t kStepsPerMergedRow = 16;

// A table with this many groups stays in the L2 cache. One with kDivisionFactor times as many
// misses it so often that dividing the partition is faster.
constexpr size_t kCachedGroupCount = 1 << 13;
constexpr size_t kDivisionFactor = 8;

// An unpartitioned table extends beyond the known keys by these fractions of their range.
constexpr uint64_t kFirstMarginDivisor = 32;
constexpr uint64_t kLaterMarginDivisor = 1;
constexpr size_t kMaxUnpartitionedDenseBytes = 4 << 20;

}  // namespace

ResultBuffer::ResultBuffer(std::shared_ptr<PartitionScheme> scheme, const Batch& sample,
                           std::optional<IntegerRange> dense_key_range)
    : scheme_(std::move(scheme)),
      interners_(scheme_->get_aggregation().key_types.size()),
      key_ranges_(interners_.size(), kEmptyRange) {
  for (size_t index = 0; index < interners_.size(); ++index) {
    if (ConcurrentInterner* interner = scheme_->get_interner(index))
      interners_[index].emplace(*interner);
  }
  DenseFormat format;
  if (!(dense_key_range || scheme_->is_dense()) || !format.try_add_batch(sample)) return;
  dense_format_ = std::move(format);
  if (dense_key_range) create_unpartitioned_table(*dense_key_range, kFirstMarginDivisor);
}

void ResultBuffer::create_unpartitioned_table(IntegerRange key_range, uint64_t margin_divisor) {
  const Int128 margin = get_span(key_range) / margin_divisor;
  // Most identifiers are not negative.
  const int64_t lowest = key_range.min >= 0 ? 0 : INT64_MIN;
  key_range = {static_cast<int64_t>(std::max<Int128>(key_range.min - margin, lowest)),
               static_cast<int64_t>(std::min<Int128>(key_range.max + margin, INT64_MAX))};
  if (DenseTable::estimate_byte_count(dense_format_->get_sum_count(), key_range, {}) <=
      kMaxUnpartitionedDenseBytes) {
    unpartitioned_table_.emplace(*dense_format_, key_range, DenseTable::FixedBits());
  }
}

void ResultBuffer::add_results(Batch results) {
  added_row_count_ += results.row_count;
  for (size_t index = 0; index < key_ranges_.size(); ++index) {
    Vector& key = results.columns[index];
    if (interners_[index]) key = interners_[index]->intern_column(key);
    if (!is_plain_integer(key.type_id)) continue;
    key = decode_dictionary(std::move(key));
    IntegerRange& range = key_ranges_[index];
    if (key.range && range.min <= key.range->min && key.range->max <= range.max) continue;
    range = unite_ranges(range, compute_bounds(key));
  }
  if (dense_format_ && !dense_format_->try_add_batch(results)) dense_format_.reset();
  if (unpartitioned_table_ &&
      !(dense_format_ && unpartitioned_table_->covers_range(key_ranges_[0]))) {
    DenseTable old_table = *std::exchange(unpartitioned_table_, std::nullopt);
    if (dense_format_) create_unpartitioned_table(key_ranges_[0], kLaterMarginDivisor);
    for (Batch sums; old_table.take_results(sums, kBatchRowCount);) store_results(sums);
  }
  store_results(results);
}

void ResultBuffer::store_results(const Batch& results) {
  if (unpartitioned_table_) return unpartitioned_table_->add_batch(results);
  rows_.add_batch(results, scheme_->compute_partition_indexes(results).get());
}

void ResultBuffer::partition_all_rows() {
  if (!unpartitioned_table_) return;
  DenseTable table = *std::exchange(unpartitioned_table_, std::nullopt);
  for (Batch sums; table.take_results(sums, kBatchRowCount);) store_results(sums);
}

void ResultBuffer::take_rows(ResultBuffer& other) {
  partition_all_rows();
  other.partition_all_rows();
  rows_.take_rows(other.rows_);
  std::ranges::transform(key_ranges_, other.key_ranges_, key_ranges_.begin(), unite_ranges);
  if (dense_format_ &&
      !(other.dense_format_ && dense_format_->try_add_format(*other.dense_format_)))
    dense_format_.reset();
  added_row_count_ += other.added_row_count_;
}

uint64_t ResultBuffer::merge_partition(Merger& merger, uint32_t partition_index) {
  count_steps(kStepsPerMergedRow * rows_.get_row_count(partition_index));
  if (!merger.is_dense()) dense_format_.reset();
  merger.open_partition(partition_index);
  uint64_t group_count = 0;
  for (Batch results; merger.read_results(results, kBatchRowCount);) {
    group_count += results.row_count;
    rows_.add_batch(results, make_mask(results.row_count, [=](size_t /*row*/) {
                               return partition_index;
                             }).get());
  }
  return group_count;
}

uint64_t ResultBuffer::merge_rows() {
  if (unpartitioned_table_) return unpartitioned_table_->count_groups();
  Merger merger(*this);
  uint64_t group_count = 0;
  for (uint32_t index = 0; index < kPartitionCount; ++index) {
    group_count += merge_partition(merger, index);
  }
  // Single rows need fewer bits than sums and counts.
  rows_.reset_layout();
  return group_count;
}

void ResultBuffer::limit_size() {
  if (rows_.get_byte_count() < std::max(kMinMergedByteCount, 2 * checked_byte_count_)) return;
  // The partition of the median row represents the rows better than an arbitrary one.
  std::array<uint32_t, kPartitionCount> indexes;
  std::iota(indexes.begin(), indexes.end(), 0);
  const auto count_rows = [this](uint32_t index) { return rows_.get_row_count(index); };
  std::ranges::sort(indexes, {}, count_rows);
  size_t total_count = 0;
  for (const uint32_t index : indexes) total_count += count_rows(index);
  const uint32_t* median = indexes.data();
  for (size_t count = count_rows(*median); 2 * count < total_count;) count += count_rows(*++median);

  const auto row_count = static_cast<double>(count_rows(*median));
  Merger merger(*this);
  const auto group_count = static_cast<double>(merge_partition(merger, *median));
  rows_.reset_layout();
  if (group_count <= kMaxRemainingFraction * row_count) merge_rows();
  checked_byte_count_ = rows_.get_byte_count();
}

size_t ResultBuffer::get_byte_count() const {
  return rows_.get_byte_count() + scheme_->get_byte_count() / scheme_.use_count() +
         (unpartitioned_table_ ? unpartitioned_table_->get_byte_count() : 0);
}

void ResultBuffer::decode_keys(Batch& results) {
  std::call_once(dictionaries_flag_, [this] {
    for (size_t index = 0; index < key_ranges_.size(); ++index) {
      const ConcurrentInterner* interner = scheme_->get_interner(index);
      dictionaries_.push_back(interner ? std::make_shared<Vector>(interner->get_values())
                                       : nullptr);
    }
  });
  for (size_t index = 0; index < dictionaries_.size(); ++index) {
    if (!dictionaries_[index]) continue;
    const uint64_t group_count = dictionaries_.size() > 1 ? added_row_count_ : 0;
    results.columns[index] = look_up_ids(results.columns[index], dictionaries_[index], group_count);
  }
}

ResultBuffer::Merger::Merger(ResultBuffer& buffer) : buffer_(buffer) {
  const auto& key_bits = buffer.scheme_->get_key_bits();
  if (!buffer.dense_format_ || !key_bits) return;
  const DenseTable::FixedBits bits{key_bits->shift, PartitionedRows::kPartitionBitCount};
  if (DenseTable::estimate_byte_count(buffer.dense_format_->get_sum_count(), buffer.key_ranges_[0],
                                      bits) <= kMaxDensePartitionBytes) {
    dense_table_.emplace(*buffer.dense_format_, buffer.key_ranges_[0], bits);
  }
}

void ResultBuffer::Merger::open_partition(uint32_t partition_index) {
  PartitionedRows::Blocks blocks = buffer_.rows_.take_partition(partition_index);
  const auto group_count =
      static_cast<size_t>(groups_per_row_ * static_cast<double>(blocks.get_row_count()));
  if (dense_table_) {
    for (Batch batch; blocks.take_batch(batch);) dense_table_->add_batch(batch);
  } else if (group_count > kDivisionFactor * kCachedGroupCount) {
    const uint32_t bit_count = std::min<uint32_t>(
        std::bit_width(group_count / kCachedGroupCount) - 1, PartitionedRows::kPartitionBitCount);
    subpartition_count_ = 1U << bit_count;
    subpartitions_.reset_layout();
    for (Batch batch; blocks.take_batch(batch);) {
      subpartitions_.add_batch(
          batch, buffer_.scheme_->compute_subpartition_indexes(batch, bit_count).get());
    }
  } else {
    fill_table(std::move(blocks));
  }
}

void ResultBuffer::Merger::fill_table(PartitionedRows::Blocks blocks) {
  const size_t row_count = blocks.get_row_count();
  if (row_count == 0) return;
  table_.emplace(buffer_.scheme_->get_aggregation());
  table_->expect_input(row_count,
                       std::min(groups_per_row_ * static_cast<double>(row_count),
                                static_cast<double>(kDivisionFactor * kCachedGroupCount)));
  for (Batch batch; blocks.take_batch(batch);) {
    // The partition's whole ranges save the table from widening them batch by batch.
    for (size_t index = 0; index < buffer_.key_ranges_.size(); ++index) {
      const IntegerRange range = buffer_.key_ranges_[index];
      if (range.min <= range.max) batch.columns[index].range = range;
    }
    if (const auto& bits = buffer_.scheme_->get_key_bits()) {
      Vector& key = batch.columns[bits->key_index];
      const IntegerRange bounds = compute_bounds(key);
      const int64_t low_mask = (int64_t{1} << bits->shift) - 1;
      key.range = IntegerRange{bounds.min & ~low_mask, bounds.max | low_mask};
    }
    table_->add_batch(batch);
  }
  groups_per_row_ = static_cast<double>(table_->get_group_count()) / static_cast<double>(row_count);
}

bool ResultBuffer::Merger::read_results(Batch& results, uint32_t max_row_count) {
  if (dense_table_) return dense_table_->take_results(results, max_row_count);
  while (!table_ || !table_->read_results(results, max_row_count)) {
    // The next table then reuses the cached memory of this one.
    table_.reset();
    if (subpartition_count_ == 0) return false;
    fill_table(subpartitions_.take_partition(--subpartition_count_));
  }
  return true;
}

bool ResultBuffer::Reader::read_results(Batch& results, uint32_t max_row_count) {
  if (buffer_.unpartitioned_table_)
    return buffer_.unpartitioned_table_->take_results(results, max_row_count);
  while (!merger_ || !merger_->read_results(results, max_row_count)) {
    const uint32_t index = buffer_.next_read_partition_++;
    if (index >= kPartitionCount) {
      merger_.reset();
      return false;
    }
    if (!merger_) merger_.emplace(buffer_);
    merger_->open_partition(index);
  }
  buffer_.decode_keys(results);
  return true;
}

}  // namespace mpp

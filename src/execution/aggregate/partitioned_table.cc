#include "execution/aggregate/partitioned_table.h"

#include <algorithm>
#include <bit>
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
// Each merge loads all tables into the cache again, so the buffer grows with the tables. The upper
// limit bounds the time of one merge.
constexpr size_t kMinBufferByteCount = 32 << 20;
constexpr size_t kMaxBufferByteCount = 128 << 20;
// KeyBits are used if no partition gets more than this many times the mean number of groups.
constexpr size_t kMaxImbalance = 4;

// A DenseTable is first considered at this number of groups, and then whenever it doubles.
constexpr uint32_t kMinDenseGroupCount = 1 << 12;
// With fewer possible keys per group, the lookup array of an AggregationTable is as good. With
// more, finding the used slots costs more than hashing.
constexpr uint64_t kMinDenseKeysPerGroup = 4;
constexpr uint64_t kMaxDenseKeysPerGroup = 1024;
// With more rows per group, the table is unlikely to outgrow the cache.
constexpr uint64_t kMaxDenseRowsPerGroup = 2;
// An unpartitioned table extends beyond the known keys by these fractions of their range.
constexpr uint64_t kFirstMarginDivisor = 32;
constexpr uint64_t kLaterMarginDivisor = 1;
constexpr size_t kMaxUnpartitionedDenseBytes = 4 << 20;
constexpr size_t kMaxDensePartitionBytes = 5 << 20;

bool is_string(TypeId type_id) { return get_physical_type(type_id) == PhysicalType::kString; }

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

Mask extract_partition_indexes(const Vector& key, uint32_t shift) {
  const Vector flat = flatten_vector(key);
  Mask indexes = make_mask(flat.row_count, [=, values = flat.get_values<int64_t>()](size_t row) {
    return values[row] >> shift & (PartitionedRows::kPartitionCount - 1);
  });
  if (!flat.nulls) return indexes;
  for_each_row(flat.row_count, [output = indexes.get(), nulls = flat.nulls.get()](size_t row) {
    output[row] &= nulls[row] - 1;
  });
  return indexes;
}

// Returns the position of the highest bits that vary in `key`, unless they are skewed.
std::optional<uint32_t> choose_key_shift(const Vector& key) {
  const int bit_count = std::bit_width(get_span(compute_bounds(key)));
  const uint32_t shift = std::max<int>(bit_count - int{PartitionedRows::kPartitionBitCount}, 0);
  const Mask indexes = extract_partition_indexes(key, shift);
  std::array<size_t, PartitionedRows::kPartitionCount> counts{};
  for (const uint8_t index : std::span(indexes.get(), key.row_count)) ++counts[index];
  if (std::ranges::max(counts) * counts.size() > kMaxImbalance * key.row_count) return std::nullopt;
  return shift;
}

}  // namespace

PartitionedTable::PartitionedTable(const Aggregation& aggregation)
    : aggregation_(aggregation),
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
  const auto has_string_argument = [&](const AggregateDefinition& call) {
    return is_string(call.result_type) ||
           (call.result_type == TypeId::kNumeric &&
            batch.columns[*call.argument_index].physical_type == PhysicalType::kString);
  };
  // Partitioning does not speed up the interning of keys, so it is useless if one interned key has
  // nearly as many values as there are groups.
  return growth_factor * static_cast<double>(single_table_->get_byte_count()) >=
             kMinPartitionedByteCount &&
         single_table_->get_max_interned_count() < group_count - group_count / 64 &&
         std::ranges::count(aggregation_.key_types, TypeId::kBpchar) == 0 &&
         std::ranges::none_of(aggregation_.calls, has_string_argument) &&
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
  const bool is_dense = keys_per_group >= kMinDenseKeysPerGroup &&
                        keys_per_group <= kMaxDenseKeysPerGroup &&
                        DenseTable::estimate_byte_count(aggregation_.calls.size(), range, {}) <=
                            kMaxDensePartitionBytes * kPartitionCount;
  // Clustered keys with a few outliers only seem to be spread over their range.
  return is_dense && choose_key_shift(decode_dictionary(results.columns[0])) ? std::optional(range)
                                                                             : std::nullopt;
}

void PartitionedTable::create_partitions(std::optional<IntegerRange> dense_key_range) {
  partitions_ = std::make_unique<Partitions>(aggregation_.get_merging_aggregation());
  partitions_->group_count = single_table_->get_group_count();
  std::vector<TypeId>& key_types = partitions_->aggregation.key_types;
  for (size_t index = 0; index < key_types.size(); ++index) {
    partitions_->key_encoders.push_back(single_table_->release_key_encoder(index));
    if (partitions_->key_encoders.back()) key_types[index] = TypeId::kInt64;
  }
  partitions_->key_ranges.assign(key_types.size(), kEmptyRange);
  Batch results;
  single_table_->read_results(results, kMinCheckedGroupCount);
  for (size_t index = 0; index < key_types.size(); ++index) {
    if (!is_plain_integer(key_types[index]) || partitions_->key_encoders[index]) continue;
    const std::optional<uint32_t> shift = choose_key_shift(results.columns[index]);
    std::optional<KeyBits>& best = partitions_->key_bits;
    if (shift && (!best || *shift > best->shift)) best = KeyBits{index, *shift};
  }
  if (DenseFormat format; dense_key_range && format.try_add_batch(results)) {
    partitions_->dense_format = std::move(format);
    create_unpartitioned_table(*dense_key_range, kFirstMarginDivisor);
  }
  do {
    add_results(results);
  } while (single_table_->read_results(results, kMinCheckedGroupCount));
  single_table_.reset();
  // Single rows need fewer bits than sums and counts.
  if (!aggregation_.calls.empty()) partitions_->rows.reset_layout();
}

void PartitionedTable::create_unpartitioned_table(IntegerRange key_range, uint64_t margin_divisor) {
  const Int128 margin = get_span(key_range) / margin_divisor;
  // Most identifiers are not negative.
  const int64_t lowest = key_range.min >= 0 ? 0 : INT64_MIN;
  key_range = {static_cast<int64_t>(std::max<Int128>(key_range.min - margin, lowest)),
               static_cast<int64_t>(std::min<Int128>(key_range.max + margin, INT64_MAX))};
  if (DenseTable::estimate_byte_count(aggregation_.calls.size(), key_range, {}) <=
      kMaxUnpartitionedDenseBytes) {
    partitions_->unpartitioned_table.emplace(*partitions_->dense_format, key_range,
                                             DenseTable::FixedBits());
  }
}

Mask PartitionedTable::compute_partition_indexes(const Batch& results) const {
  if (const std::optional<KeyBits> bits = partitions_->key_bits) {
    return extract_partition_indexes(results.columns[bits->key_index], bits->shift);
  }
  const auto hashes = allocate_array<uint64_t>(results.row_count);
  hash_for_table(std::span(results.columns).first(aggregation_.key_types.size()),
                 {hashes.get(), results.row_count});
  return make_mask(results.row_count, [input = hashes.get()](size_t row) {
    return input[row] >> (64 - PartitionedRows::kPartitionBitCount);
  });
}

void PartitionedTable::add_results(const Batch& results) {
  for (size_t index = 0; index < aggregation_.key_types.size(); ++index) {
    if (!is_plain_integer(partitions_->aggregation.key_types[index])) continue;
    const Vector& key = results.columns[index];
    IntegerRange& range = partitions_->key_ranges[index];
    if (key.range && range.min <= key.range->min && key.range->max <= range.max) continue;
    const IntegerRange bounds = compute_bounds(decode_dictionary(key));
    range = unite_ranges(range, bounds);
  }
  std::optional<DenseFormat>& format = partitions_->dense_format;
  if (format && !format->try_add_batch(results)) format.reset();
  std::optional<DenseTable>& table = partitions_->unpartitioned_table;
  if (table && !(format && table->covers_range(partitions_->key_ranges[0]))) {
    DenseTable old_table = *std::exchange(table, std::nullopt);
    if (format) create_unpartitioned_table(partitions_->key_ranges[0], kLaterMarginDivisor);
    for (Batch sums; old_table.take_results(sums, kBatchRowCount);) store_results(sums);
  }
  store_results(results);
}

void PartitionedTable::store_results(const Batch& results) {
  if (partitions_->unpartitioned_table) return partitions_->unpartitioned_table->add_batch(results);
  const Mask indexes = compute_partition_indexes(results);
  if (std::ranges::count(results.columns, PhysicalType::kString, &Vector::physical_type) == 0) {
    return partitions_->rows.add_batch(results, indexes.get());
  }
  // Numerics in text form cannot be buffered.
  const RowPartitions rows = partition_rows({indexes.get(), indexes.get() + results.row_count},
                                            kPartitionCount, std::identity());
  for (uint32_t index = 0; index < kPartitionCount; ++index) {
    if (rows.get_rows(index).empty()) continue;
    const Batch selected = select_rows(results, rows.get_rows(index));
    merge_partition(index, &selected);
  }
}

std::optional<DenseTable> PartitionedTable::create_dense_table() {
  Partitions& partitions = *partitions_;
  if (partitions.dense_format && partitions.key_bits) {
    const DenseTable::FixedBits bits{partitions.key_bits->shift,
                                     PartitionedRows::kPartitionBitCount};
    const IntegerRange range = partitions.key_ranges[0];
    if (DenseTable::estimate_byte_count(aggregation_.calls.size(), range, bits) <=
        kMaxDensePartitionBytes) {
      return DenseTable(*partitions.dense_format, range, bits);
    }
  }
  partitions.dense_format.reset();
  return std::nullopt;
}

void PartitionedTable::move_partition(uint32_t partition_index, DenseTable& table) {
  for (Batch batch; partitions_->rows.take_batch(partition_index, batch);) table.add_batch(batch);
}

// Replaces the buffered rows by one per group.
void PartitionedTable::merge_dense_partitions(DenseTable& table) {
  for (uint32_t index = 0; index < kPartitionCount; ++index) {
    move_partition(index, table);
    for (Batch sums; table.take_results(sums, kBatchRowCount);) {
      partitions_->group_count += sums.row_count;
      store_results(sums);
    }
  }
  partitions_->rows.reset_layout();
  partitions_->merged_byte_count = get_buffered_byte_count();
}

bool PartitionedTable::read_dense_results(Batch& results, uint32_t max_row_count) {
  DenseTable& table = *partitions_->result_table;
  uint32_t& index = partitions_->next_result_index;
  while (!table.take_results(results, max_row_count)) {
    while (index < kPartitionCount && partitions_->rows.get_row_count(index) == 0) ++index;
    if (index == kPartitionCount) return false;
    move_partition(index, table);
  }
  return true;
}

// Adds the partition's buffered rows to its table, and then `extra_results` unless it is null.
void PartitionedTable::merge_partition(uint32_t partition_index, const Batch* extra_results) {
  Partitions& partitions = *partitions_;
  std::unique_ptr<AggregationTable>& table = partitions.tables[partition_index];
  const size_t row_count = partitions.rows.get_row_count(partition_index);
  if (row_count == 0 && extra_results == nullptr) return;
  const bool is_new = !table;
  if (is_new) {
    table = std::make_unique<AggregationTable>(partitions.aggregation);
    table->expect_input(row_count, std::min<size_t>(row_count, partitions.expected_group_count));
  } else {
    partitions.table_byte_count -= table->get_byte_count();
  }
  for (Batch batch; partitions.rows.take_batch(partition_index, batch);) {
    // The partition's whole ranges save the table from widening them batch by batch.
    for (size_t index = 0; index < partitions.key_ranges.size(); ++index) {
      const IntegerRange range = partitions.key_ranges[index];
      if (range.min <= range.max) batch.columns[index].range = range;
    }
    if (const std::optional<KeyBits> bits = partitions.key_bits) {
      Vector& key = batch.columns[bits->key_index];
      const IntegerRange bounds = compute_bounds(key);
      const int64_t low_mask = (int64_t{1} << bits->shift) - 1;
      key.range = IntegerRange{bounds.min & ~low_mask, bounds.max | low_mask};
    }
    table->add_batch(batch);
  }
  if (extra_results != nullptr) table->add_batch(*extra_results);
  if (is_new) partitions.expected_group_count = table->get_group_count();
  partitions.table_byte_count += table->get_byte_count();
}

void PartitionedTable::merge_buffered_rows() {
  if (!partitions_) return single_table_->remove_duplicates();
  if (const std::optional<DenseTable>& table = partitions_->unpartitioned_table) {
    partitions_->group_count = table->count_groups();
    return;
  }
  partitions_->group_count = partitions_->merged_byte_count = 0;
  if (std::optional<DenseTable> table = create_dense_table()) return merge_dense_partitions(*table);
  for (uint32_t index = 0; index < kPartitionCount; ++index) {
    merge_partition(index);
    if (const auto& table = partitions_->tables[index]) {
      partitions_->group_count += table->get_group_count();
    }
  }
}

void PartitionedTable::add_batch(const Batch& batch) {
  if (batch.row_count == 0) return;
  if (single_table_) {
    const std::optional<IntegerRange> dense_key_range = find_dense_key_range(batch);
    if (dense_key_range || needs_partitions(batch)) create_partitions(dense_key_range);
  }
  input_row_count_ += batch.row_count;
  if (single_table_) {
    single_table_->add_batch(batch);
    return;
  }

  Batch results = aggregation_.aggregate_single_rows(batch);
  for (size_t index = 0; index < aggregation_.key_types.size(); ++index) {
    if (const auto& encoder = partitions_->key_encoders[index]) {
      results.columns[index] = encoder->encode_as_vector(results.columns[index]);
    }
  }
  add_results(results);
  const size_t merged_byte_count = partitions_->merged_byte_count;
  if (get_buffered_byte_count() >
      merged_byte_count + std::clamp(2 * (partitions_->table_byte_count + merged_byte_count),
                                     kMinBufferByteCount, kMaxBufferByteCount)) {
    merge_buffered_rows();
  }
}

uint64_t PartitionedTable::get_group_count() const {
  return partitions_ ? partitions_->group_count : single_table_->get_group_count();
}

size_t PartitionedTable::get_byte_count() const {
  if (!partitions_) return single_table_->get_byte_count();
  size_t byte_count = partitions_->table_byte_count + get_buffered_byte_count();
  if (const auto& table = partitions_->unpartitioned_table) byte_count += table->get_byte_count();
  for (const auto& encoder : partitions_->key_encoders) {
    if (encoder) byte_count += encoder->get_byte_count();
  }
  return byte_count;
}

bool PartitionedTable::read_results(Batch& results, uint32_t max_row_count) {
  if (!partitions_) return single_table_->read_results(results, max_row_count);
  std::optional<DenseTable>& dense_table = partitions_->result_table;
  if (!dense_table) dense_table = std::exchange(partitions_->unpartitioned_table, std::nullopt);
  if (!dense_table) dense_table = create_dense_table();
  if (dense_table) return read_dense_results(results, max_row_count);
  // A table is completed just before it is read, so the next one reuses its cached memory.
  for (uint32_t& index = partitions_->next_result_index; index < kPartitionCount; ++index) {
    merge_partition(index);
    std::unique_ptr<AggregationTable>& table = partitions_->tables[index];
    if (!table || !table->read_results(results, max_row_count)) {
      table = nullptr;
      continue;
    }
    for (size_t key_index = 0; key_index < aggregation_.key_types.size(); ++key_index) {
      if (const auto& encoder = partitions_->key_encoders[key_index]) {
        Vector& key = results.columns[key_index];
        key = encoder->decode_ids(key, uint64_t{table->get_group_count()} * kPartitionCount);
      }
    }
    return true;
  }
  return false;
}

}  // namespace mpp

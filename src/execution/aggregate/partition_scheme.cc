#include "execution/aggregate/partition_scheme.h"

#include <algorithm>
#include <bit>

#include "common/integer_range.h"
#include "execution/aggregate/partitioned_rows.h"

namespace mpp {
namespace {

constexpr uint32_t kBitCount = PartitionedRows::kPartitionBitCount;
// KeyBits are used if no partition gets more than this many times the mean number of groups.
constexpr size_t kMaxImbalance = 4;

// An interned key with this many values in the sample selects the partition, unless an integer key
// has more. A later aggregation by that key then finds few of them at a time. Ids start at 0 and
// grow, so only their low bits are evenly used.
constexpr uint32_t kMinPartitioningValueCount = 1 << 12;
constexpr uint32_t kIdShift = 4;

bool is_string(TypeId type_id) { return get_physical_type(type_id) == PhysicalType::kString; }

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

}  // namespace

bool PartitionScheme::supports_aggregation(const Aggregation& aggregation) {
  return !aggregation.key_types.empty() &&
         std::ranges::count(aggregation.key_types, TypeId::kBpchar) == 0 &&
         std::ranges::none_of(aggregation.calls, is_string, &AggregateDefinition::result_type);
}

std::optional<uint32_t> PartitionScheme::choose_key_shift(const Vector& key) {
  const int bit_count = std::bit_width(get_span(compute_bounds(decode_dictionary(key))));
  const uint32_t shift = std::max<int>(bit_count - int{kBitCount}, 0);
  const Mask indexes = extract_partition_indexes(key, shift);
  std::array<size_t, PartitionedRows::kPartitionCount> counts{};
  for (const uint8_t index : std::span(indexes.get(), key.row_count)) ++counts[index];
  if (std::ranges::max(counts) * counts.size() > kMaxImbalance * key.row_count) return std::nullopt;
  return shift;
}

PartitionScheme::PartitionScheme(const Aggregation& aggregation, const Batch& sample, bool is_dense)
    : aggregation_(aggregation.get_merging_aggregation()),
      interners_(aggregation.key_types.size()),
      is_dense_(is_dense) {
  uint64_t max_value_count = 0;
  const auto offer_key = [&](KeyBits bits, uint64_t value_count) {
    if (value_count > max_value_count) key_bits_ = bits;
    max_value_count = std::max(max_value_count, value_count);
  };
  for (size_t index = 0; index < interners_.size(); ++index) {
    TypeId& type_id = aggregation_.key_types[index];
    const Vector& key = sample.columns[index];
    // A uuid is a dictionary in results only if it repeats.
    if (is_string(type_id) || (type_id == TypeId::kUuid && key.layout == Layout::kDictionary)) {
      interners_[index] = std::make_unique<ConcurrentInterner>(type_id);
      type_id = TypeId::kInt64;
      const uint32_t value_count = key.dictionary ? key.dictionary->row_count : key.row_count;
      if (value_count >= kMinPartitioningValueCount) offer_key({index, kIdShift}, value_count);
    } else if (is_plain_integer(type_id)) {
      const std::optional<uint32_t> shift = choose_key_shift(key);
      if (shift) offer_key({index, *shift}, uint64_t{1} << (*shift + kBitCount - 1));
    }
  }
}

size_t PartitionScheme::get_byte_count() const {
  size_t byte_count = 0;
  for (const auto& interner : interners_) byte_count += interner ? interner->get_byte_count() : 0;
  return byte_count;
}

Mask PartitionScheme::extract_hash_bits(const Batch& results, uint32_t shift,
                                        uint32_t bit_count) const {
  const auto hashes = allocate_array<uint64_t>(results.row_count);
  hash_keys(std::span(results.columns).first(interners_.size()), {hashes.get(), results.row_count});
  return make_mask(results.row_count, [=, input = hashes.get()](size_t row) {
    return spread_hash(input[row]) >> shift & ((1U << bit_count) - 1);
  });
}

Mask PartitionScheme::compute_partition_indexes(const Batch& results) const {
  return key_bits_
             ? extract_partition_indexes(results.columns[key_bits_->key_index], key_bits_->shift)
             : extract_hash_bits(results, 64 - kBitCount, kBitCount);
}

Mask PartitionScheme::compute_subpartition_indexes(const Batch& results, uint32_t bit_count) const {
  return extract_hash_bits(results, 64 - 2 * kBitCount, bit_count);
}

std::shared_ptr<PartitionScheme> SharedPartitionScheme::get_scheme(const Aggregation& aggregation,
                                                                   const Batch& sample,
                                                                   bool is_dense) {
  const MutexLock lock(mutex_);
  std::shared_ptr<PartitionScheme> scheme = scheme_.lock();
  if (!scheme) scheme = std::make_shared<PartitionScheme>(aggregation, sample, is_dense);
  if (!is_stopped_) scheme_ = scheme;
  return scheme;
}

void SharedPartitionScheme::stop_sharing() {
  const MutexLock lock(mutex_);
  is_stopped_ = true;
  scheme_.reset();
}

}  // namespace mpp

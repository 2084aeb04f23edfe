#include "storage/table/key_ranges.h"

#include <absl/container/flat_hash_map.h>

#include <bit>

#include "common/hash.h"

namespace mpp {
namespace {

constexpr ColumnNumber kKeyHashColumn = kCoreRangeColumn + 1;
// Present only if the keys recur. Both bounds are their estimated count.
constexpr ColumnNumber kKeyCountColumn = kCoreRangeColumn + 2;

// The ranges divide the low 32 bits, since the high ones select the shard.
constexpr IntegerRange kAllHashes{0, UINT32_MAX};
// The next bits select one in this many keys for the estimates.
constexpr uint32_t kKeysPerSampledKey = 16;
// The size rule would merge the outputs of smaller inputs again.
constexpr uint32_t kMinInputRowCount = 1 << 18;
constexpr uint32_t kMinDescribedRowCount = kMinInputRowCount / 2;
// Fewer keys may share a prefix of their hashes by chance.
constexpr int64_t kMinKeyCount = 1024;
constexpr int64_t kMaxKeyCount = 3 << 15;
// Keys recur if at least one in this many is in both halves of the segment.
constexpr size_t kKeysPerRecurringKey = 16;
// After three divisions, a query for one date would read too few rows of each row group.
constexpr uint64_t kMinDividedSpan = UINT32_MAX / (kKeyRangeCount * kKeyRangeCount);

std::vector<uint64_t> hash_rows(const Vector& keys) {
  std::vector<uint64_t> hashes(keys.row_count);
  hash_keys({&keys, 1}, hashes);
  return hashes;
}

// Returns for each sampled hash one bit for each half of `hashes` that has it.
absl::flat_hash_map<uint64_t, uint8_t> sample_hashes(std::span<const uint64_t> hashes) {
  absl::flat_hash_map<uint64_t, uint8_t> halves_by_hash;
  for (size_t row = 0; row < hashes.size(); ++row) {
    if ((hashes[row] >> 32) % kKeysPerSampledKey == 0)
      halves_by_hash[hashes[row]] |= row < hashes.size() / 2 ? 1 : 2;
  }
  return halves_by_hash;
}

}  // namespace

size_t estimate_key_count(const Vector& keys) {
  return sample_hashes(hash_rows(keys)).size() * kKeysPerSampledKey;
}

std::optional<ColumnNumber> find_divisible_key(const SegmentDesign& design) {
  if (design.distribution_columns.size() != 1) return std::nullopt;
  const auto key = std::ranges::find(design.order_by, design.distribution_columns.front());
  if (key == design.order_by.begin() || key == design.order_by.end()) return std::nullopt;
  return *key;
}

std::vector<ColumnBounds> describe_keys(const Vector& keys) {
  if (keys.row_count < kMinDescribedRowCount) return {};
  const std::vector<uint64_t> hashes = hash_rows(keys);
  uint32_t differing_bits = 0;
  for (const uint64_t hash : hashes) differing_bits |= static_cast<uint32_t>(hash ^ hashes[0]);
  const auto halves_by_hash = sample_hashes(hashes);
  const auto key_count = static_cast<int64_t>(halves_by_hash.size() * kKeysPerSampledKey);
  if (key_count < kMinKeyCount) return {};
  const int64_t span = (int64_t{1} << std::bit_width(differing_bits)) - 1;
  const int64_t first_hash = static_cast<uint32_t>(hashes[0]) & ~span;
  std::vector<ColumnBounds> bounds = {{kKeyHashColumn, {first_hash, first_hash + span}}};
  const size_t recurring_count =
      std::ranges::count_if(halves_by_hash, [](const auto& entry) { return entry.second == 3; });
  if (recurring_count * kKeysPerRecurringKey >= halves_by_hash.size())
    bounds.push_back({kKeyCountColumn, {key_count, key_count}});
  return bounds;
}

IntegerRange get_key_hash_range(const SegmentMetadata& metadata) {
  const ColumnBounds* bounds = find_bounds(metadata.column_bounds, kKeyHashColumn);
  return bounds != nullptr ? bounds->range : kAllHashes;
}

bool needs_key_division(const SegmentMetadata& metadata) {
  const ColumnBounds* count = find_bounds(metadata.column_bounds, kKeyCountColumn);
  return count != nullptr && count->range.min > kMaxKeyCount &&
         metadata.row_count >= kMinInputRowCount &&
         get_span(get_key_hash_range(metadata)) >= kMinDividedSpan;
}

std::vector<uint8_t> divide_keys(const Vector& keys, IntegerRange hash_range) {
  const uint64_t part_size = (get_span(hash_range) + 1) / kKeyRangeCount;
  std::vector<uint8_t> parts;
  parts.reserve(keys.row_count);
  for (const uint64_t hash : hash_rows(keys))
    parts.push_back(static_cast<uint32_t>(hash) / part_size % kKeyRangeCount);
  return parts;
}

}  // namespace mpp

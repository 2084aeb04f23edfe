#include "common/percentile_sketch.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <vector>

#include "common/error.h"

namespace mpp {
namespace {

// Leaves the exponent and 8 bits of the mantissa.
constexpr int kDroppedBitCount = 44;

// A subnormal value has a full mantissa after a multiplication by this power of two.
constexpr int kSubnormalShift = 64;
constexpr int64_t kBucketsPerExponent = 256;

int64_t get_leading_bits(double value) {
  return std::bit_cast<int64_t>(std::abs(value)) >> kDroppedBitCount;
}

// Zero has a bucket of its own. NaN is the greatest value, as in PostgreSQL.
int64_t get_bucket_key(double value) {
  if (value == 0) return 0;
  const int64_t magnitude = std::fpclassify(value) == FP_SUBNORMAL
                                ? get_leading_bits(std::ldexp(value, kSubnormalShift))
                                : get_leading_bits(value) + kSubnormalShift * kBucketsPerExponent;
  return value < 0 ? -magnitude : magnitude;
}

}  // namespace

void PercentileSketch::add_value(double value, int64_t count) {
  // The addition turns -0 into 0.
  value = std::isnan(value) ? std::numeric_limits<double>::quiet_NaN() : value + 0.0;
  Bucket& bucket = buckets_.try_emplace(get_bucket_key(value), Bucket{value}).first->second;
  bucket.least_value = std::min(bucket.least_value, value);
  bucket.count += count;
}

void PercentileSketch::merge_state(std::string_view state) {
  if (state.empty() || state.size() % sizeof(Bucket) != 0)
    throw_error(sqlstate::kProtocolViolation, "a percentile sketch has {} bytes", state.size());
  if (buckets_.empty()) buckets_.reserve(state.size() / sizeof(Bucket));
  for (Bucket bucket; !state.empty(); state.remove_prefix(sizeof bucket)) {
    std::memcpy(&bucket, state.data(), sizeof bucket);
    add_value(bucket.least_value, bucket.count);
  }
}

std::string PercentileSketch::encode_state() const {
  std::string state;
  state.reserve(buckets_.size() * sizeof(Bucket));
  for (const auto& [key, bucket] : buckets_)
    state.append(reinterpret_cast<const char*>(&bucket), sizeof bucket);
  return state;
}

double PercentileSketch::estimate_percentile(double fraction) const {
  if (std::isnan(fraction) || fraction < 0 || fraction > 1) {
    throw_error(sqlstate::kNumericValueOutOfRange, "percentile value {:g} is not between 0 and 1",
                fraction);
  }
  using Entry = std::pair<int64_t, Bucket>;
  std::vector<Entry> entries(buckets_.begin(), buckets_.end());
  std::ranges::sort(entries, {}, &Entry::first);
  int64_t value_count = 0;
  for (const auto& [key, bucket] : entries) value_count += bucket.count;
  auto position = static_cast<int64_t>(std::ceil(fraction * static_cast<double>(value_count)));
  for (const auto& [key, bucket] : entries) {
    position -= bucket.count;
    if (position <= 0) return bucket.least_value;
  }
  return entries.back().second.least_value;
}

}  // namespace mpp

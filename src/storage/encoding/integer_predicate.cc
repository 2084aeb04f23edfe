#include "storage/encoding/integer_predicate.h"

#include <algorithm>
#include <bit>

#include "common/hash.h"
#include "common/min_and_max.h"
#include "common/prefetch.h"
#include "common/simd.h"
#include "storage/encoding/compact_bytes.h"
#include "storage/encoding/packed_kernels.h"

namespace mpp {
namespace {

constexpr size_t kBitmapPaddingWordCount = 64;
// Up to this many intervals are tested one after another with SIMD.
constexpr size_t kMaxLinearIntervalCount = 8;
// A Bloom filter of up to this many values also keeps them sorted, to prune row groups.
constexpr size_t kMaxPruningValueCount = 4096;
// match_range() reads at most this many bits of a bitmap.
constexpr uint64_t kMaxMatchedBitCount = 1 << 16;
// Positions in a bitmap or a Bloom filter are computed for this many values at a time.
constexpr size_t kStepCount = 1024;

// Clearing and filling the bitmap must not cost much more than reading the values.
bool is_bitmap_suitable(IntegerRange bounds, uint64_t value_count) {
  return get_span(bounds) < std::min<uint64_t>(1 << 28, (1 << 19) + value_count * 512);
}

// Each value sets four bits of one 32-bit word, so a test is a single load.
uint32_t get_bloom_bits(uint64_t hash) {
  const auto bits = static_cast<uint32_t>(hash >> 40);
  return 1U << (bits & 31) | 1U << (bits >> 5 & 31) | 1U << (bits >> 10 & 31) |
         1U << (bits >> 15 & 31);
}

// Calls `visit(offset, count, word indexes, bits)` for each step of the values. Hashing is a
// separate loop so that it is vectorized, and the cache misses then overlap.
template <typename Visitor>
void visit_bloom_steps(std::span<const int64_t> values, uint32_t index_mask, Visitor visit) {
  uint32_t indexes[kStepCount];
  uint32_t bits[kStepCount];
  for (size_t offset = 0; offset < values.size(); offset += kStepCount) {
    const size_t count = std::min(kStepCount, values.size() - offset);
    for (size_t index = 0; index < count; ++index) {
      const uint64_t hash = hash_integer(values[offset + index]);
      indexes[index] = hash & index_mask;
      bits[index] = get_bloom_bits(hash);
    }
    visit(offset, count, indexes, bits);
  }
}

MPP_VECTORIZED void fill_bloom(std::span<const int64_t> values, uint32_t* words,
                               uint32_t index_mask) {
  visit_bloom_steps(
      values, index_mask,
      [=](size_t /*offset*/, size_t count, const uint32_t* indexes, const uint32_t* bits) {
        const auto locate = [=](size_t index) { return words + indexes[index]; };
        visit_with_prefetch(0, count, size_t{index_mask} * sizeof(uint32_t), locate,
                            [=](size_t index) { *locate(index) |= bits[index]; });
      });
}

MPP_VECTORIZED void test_bloom(std::span<const int64_t> values, const uint32_t* words,
                               uint32_t index_mask, uint8_t* __restrict flags) {
  // Only the loads are scalar.
  uint32_t loaded_words[kStepCount];
  visit_bloom_steps(
      values, index_mask,
      [&](size_t offset, size_t count, const uint32_t* indexes, const uint32_t* bits) {
        const auto locate = [=](size_t index) { return words + indexes[index]; };
        visit_with_prefetch(0, count, size_t{index_mask} * sizeof(uint32_t), locate,
                            [&](size_t index) { loaded_words[index] = *locate(index); });
        for (size_t index = 0; index < count; ++index) {
          flags[offset + index] = (loaded_words[index] & bits[index]) == bits[index];
        }
      });
}

MPP_VECTORIZED void test_bitmap(std::span<const int64_t> values, IntegerRange bounds,
                                const uint32_t* words, uint8_t* __restrict flags) {
  // The padding after the last bit is clear.
  const uint64_t end_bit = get_span(bounds) + 1;
  uint32_t bits[kStepCount];
  for (size_t offset = 0; offset < values.size(); offset += kStepCount) {
    const size_t count = std::min(kStepCount, values.size() - offset);
    for (size_t index = 0; index < count; ++index) {
      bits[index] = std::min(get_span({bounds.min, values[offset + index]}), end_bit);
    }
    const auto locate = [&](size_t index) { return words + bits[index] / 32; };
    visit_with_prefetch(0, count, end_bit / 8, locate, [&](size_t index) {
      flags[offset + index] = *locate(index) >> bits[index] % 32 & 1;
    });
  }
}

MPP_VECTORIZED void test_few_intervals(std::span<const int64_t> values,
                                       std::span<const IntegerRange> intervals,
                                       uint8_t* __restrict flags) {
  std::fill_n(flags, values.size(), 0);
  for (const IntegerRange interval : intervals) {
    for (size_t index = 0; index < values.size(); ++index) {
      flags[index] |= get_span({interval.min, values[index]}) <= get_span(interval);
    }
  }
}

// Returns the intervals that overlap `range`.
std::span<const IntegerRange> find_intervals(std::span<const IntegerRange> intervals,
                                             IntegerRange range) {
  const auto begin = std::ranges::lower_bound(intervals, range.min, {}, &IntegerRange::max);
  return {begin,
          std::ranges::upper_bound(begin, intervals.end(), range.max, {}, &IntegerRange::min)};
}

void test_intervals(std::span<const int64_t> values, std::span<const IntegerRange> intervals,
                    uint8_t* flags) {
  if (intervals.size() > kMaxLinearIntervalCount) {
    intervals = find_intervals(intervals, compute_bounds(values));
  }
  if (intervals.size() <= kMaxLinearIntervalCount) {
    return test_few_intervals(values, intervals, flags);
  }
  for (const int64_t value : values) {
    const IntegerRange* candidate = intervals.data();
    for (size_t count = intervals.size(); count > 1; count -= count / 2) {
      candidate += candidate[count / 2].min <= value ? count / 2 : 0;
    }
    *flags++ = get_span({candidate->min, value}) <= get_span(*candidate);
  }
}

IntervalSet make_point_intervals(std::span<const int64_t> values) {
  IntervalSet intervals;
  intervals.reserve(values.size());
  for (const int64_t value : values) intervals.push_back({value, value});
  return merge_intervals(std::move(intervals));
}

}  // namespace

IntegerRange compute_bounds(std::span<const int64_t> values) {
  return values.empty() ? kEmptyRange : find_min_and_max(values.data(), values.size());
}

IntervalSet merge_intervals(std::vector<IntegerRange> intervals) {
  if (!std::ranges::is_sorted(intervals, {}, &IntegerRange::min)) {
    std::ranges::sort(intervals, {}, &IntegerRange::min);
  }
  size_t count = 0;
  for (const IntegerRange interval : intervals) {
    if (count > 0 && interval.min <= Int128{intervals[count - 1].max} + 1) {
      intervals[count - 1].max = std::max(intervals[count - 1].max, interval.max);
    } else {
      intervals[count++] = interval;
    }
  }
  intervals.resize(count);
  return intervals;
}

IntervalSet complement_intervals(const IntervalSet& intervals) {
  IntervalSet gaps;
  int64_t gap_min = INT64_MIN;
  for (const IntegerRange interval : intervals) {
    if (interval.min > gap_min) gaps.push_back({gap_min, interval.min - 1});
    if (interval.max == INT64_MAX) return gaps;
    gap_min = interval.max + 1;
  }
  gaps.push_back({gap_min, INT64_MAX});
  return gaps;
}

IntervalSet intersect_intervals(const IntervalSet& left, const IntervalSet& right) {
  IntervalSet intersection;
  for (const IntegerRange interval : left) {
    for (const IntegerRange other : find_intervals(right, interval)) {
      intersection.push_back(
          {std::max(interval.min, other.min), std::min(interval.max, other.max)});
    }
  }
  return intersection;
}

void IntegerPredicate::allocate_bitmap() {
  kind_ = Kind::kBitmap;
  words_.assign(get_span(bounds_) / 32 + 1 + kBitmapPaddingWordCount, 0);
}

void IntegerPredicate::set_bit(int64_t value) {
  const uint64_t bit = get_span({bounds_.min, value});
  words_[bit / 32] |= 1U << bit % 32;
}

void IntegerPredicate::set_bits(std::span<const int64_t> values) {
  const int64_t min = bounds_.min;
  // Dense values often share a word. Storing bytes avoids the dependency between their updates.
  constexpr uint32_t kMaxFlagCount = 1 << 20;
  if (get_span(bounds_) >= std::min<uint64_t>(kMaxFlagCount, values.size() * 16)) {
    for (const int64_t value : values) set_bit(value);
    return;
  }
  PooledVector<uint8_t> flag_buffer(get_span(bounds_) + 65);
  uint8_t* const flags = flag_buffer.data();
  for (const int64_t value : values) flags[value - min] = 1;
  std::vector<uint64_t> bits(get_word_count(get_span(bounds_) + 1));
  pack_flags(flags, get_span(bounds_) + 1, bits.data());
  std::memcpy(words_.data(), bits.data(), bits.size() * sizeof(uint64_t));
}

IntegerPredicate IntegerPredicate::from_range(IntegerRange range) {
  IntegerPredicate predicate;
  predicate.kind_ = range.min <= range.max ? Kind::kRange : Kind::kEmpty;
  predicate.bounds_ = range;
  return predicate;
}

IntegerPredicate IntegerPredicate::from_codes(std::span<const uint32_t> codes) {
  if (codes.empty()) return {};
  IntegerPredicate predicate = from_range({codes.front(), codes.back()});
  if (get_span(predicate.bounds_) < codes.size()) return predicate;
  predicate.allocate_bitmap();
  for (const uint32_t code : codes) predicate.set_bit(code);
  return predicate;
}

IntegerPredicate IntegerPredicate::from_intervals(IntervalSet intervals) {
  IntegerPredicate predicate;
  if (intervals.empty()) return predicate;
  predicate.bounds_ = {intervals.front().min, intervals.back().max};
  uint64_t value_count = 0;
  for (const IntegerRange interval : intervals) value_count += get_span(interval) + 1;
  if (intervals.size() == 1) {
    predicate.kind_ = Kind::kRange;
  } else if (is_bitmap_suitable(predicate.bounds_, intervals.size()) &&
             value_count <= 4096 + intervals.size() * 16) {
    predicate.allocate_bitmap();
    for (const IntegerRange interval : intervals) {
      for (uint64_t offset = 0; offset <= get_span(interval); ++offset) {
        predicate.set_bit(interval.min + static_cast<int64_t>(offset));
      }
    }
  } else {
    predicate.kind_ = Kind::kIntervals;
    predicate.intervals_ = std::move(intervals);
  }
  return predicate;
}

IntegerPredicate IntegerPredicate::from_values(std::span<const int64_t> values) {
  if (values.size() <= kMaxLinearIntervalCount) return from_intervals(make_point_intervals(values));
  IntegerPredicate predicate;
  predicate.bounds_ = compute_bounds(values);
  if (is_bitmap_suitable(predicate.bounds_, values.size())) {
    predicate.allocate_bitmap();
    predicate.set_bits(values);
    if (get_span(predicate.bounds_) >= values.size()) return predicate;
    uint64_t distinct_count = 0;
    for (const uint32_t word : predicate.words_) distinct_count += std::popcount(word);
    return distinct_count > get_span(predicate.bounds_) ? from_range(predicate.bounds_) : predicate;
  }
  predicate.kind_ = Kind::kBloom;
  predicate.words_.assign(std::bit_ceil(std::max<size_t>(1024, values.size() / 2)), 0);
  fill_bloom(values, predicate.words_.data(), predicate.words_.size() - 1);
  if (values.size() <= kMaxPruningValueCount) predicate.intervals_ = make_point_intervals(values);
  return predicate;
}

Match IntegerPredicate::match_overlapping_range(IntegerRange range) const {
  if (!intervals_.empty()) {
    const auto overlapping = find_intervals(intervals_, range);
    if (overlapping.empty()) return Match::kNone;
    return overlapping[0].min <= range.min && overlapping[0].max >= range.max ? Match::kAll
                                                                              : Match::kSome;
  }
  const uint64_t first_bit = get_span({bounds_.min, std::max(range.min, bounds_.min)});
  const uint64_t last_bit = get_span({bounds_.min, std::min(range.max, bounds_.max)});
  if (kind_ != Kind::kBitmap || last_bit - first_bit > kMaxMatchedBitCount) return Match::kSome;
  bool has_member = false;
  bool has_non_member = range.min < bounds_.min || range.max > bounds_.max;
  for (uint64_t word = first_bit / 32; word <= last_bit / 32; ++word) {
    uint32_t mask = ~0U;
    if (word == first_bit / 32) mask &= ~0U << first_bit % 32;
    if (word == last_bit / 32) mask &= ~0U >> (31 - last_bit % 32);
    has_member |= (words_[word] & mask) != 0;
    has_non_member |= (~words_[word] & mask) != 0;
    if (has_member && has_non_member) return Match::kSome;
  }
  return has_member ? Match::kAll : Match::kNone;
}

std::optional<IntegerPredicate> IntegerPredicate::simplify_within(IntegerRange range) const {
  if (kind_ != Kind::kIntervals) return std::nullopt;
  const std::span<const IntegerRange> overlapping = find_intervals(intervals_, range);
  if (overlapping.size() == 1) return from_range(overlapping[0]);
  if (get_span(range) >= 256) return std::nullopt;
  return from_intervals(intersect_intervals({range}, intervals_));
}

void IntegerPredicate::test_values(std::span<const int64_t> values, uint8_t* flags) const {
  switch (kind_) {
    case Kind::kRange:
      return test_few_intervals(values, {&bounds_, 1}, flags);
    case Kind::kBitmap:
      return test_bitmap(values, bounds_, words_.data(), flags);
    case Kind::kBloom:
      return test_bloom(values, words_.data(), words_.size() - 1, flags);
    default:
      return test_intervals(values, intervals_, flags);
  }
}

}  // namespace mpp

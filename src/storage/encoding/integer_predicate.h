#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/integer_range.h"
#include "common/memory_pool.h"
#include "common/vector.h"

namespace mpp {

// How many rows of a set satisfy a predicate. kSome also means unknown.
enum class Match : uint8_t { kNone, kSome, kAll };

// Inclusive intervals that are ascending, disjoint and not adjacent.
using IntervalSet = std::vector<IntegerRange>;

// Returns kEmptyRange if `values` is empty.
IntegerRange compute_bounds(std::span<const int64_t> values);

// Returns the union of arbitrary non-empty intervals.
IntervalSet merge_intervals(std::vector<IntegerRange> intervals);
IntervalSet complement_intervals(const IntervalSet& intervals);
IntervalSet intersect_intervals(const IntervalSet& left, const IntervalSet& right);

// An immutable set of integers, in the representation that is cheapest to test.
class IntegerPredicate {
 public:
  enum class Kind : uint8_t { kEmpty, kRange, kBitmap, kIntervals, kBloom };

  static IntegerPredicate from_range(IntegerRange range);
  // Precondition: `codes` is ascending.
  static IntegerPredicate from_codes(std::span<const uint32_t> codes);
  static IntegerPredicate from_intervals(IntervalSet intervals);
  // `values` may be unordered and have duplicates. Many sparse values give a Bloom filter.
  static IntegerPredicate from_values(std::span<const int64_t> values);

  [[nodiscard]] Kind get_kind() const { return kind_; }
  [[nodiscard]] bool is_exact() const { return kind_ != Kind::kBloom; }
  [[nodiscard]] size_t get_byte_count() const {
    return words_.size() * sizeof(uint32_t) + intervals_.size() * sizeof(IntegerRange);
  }
  // Precondition: the kind is not kEmpty.
  [[nodiscard]] IntegerRange get_bounds() const { return bounds_; }
  // kBitmap only: bit i is set if the set contains get_bounds().min + i.
  [[nodiscard]] const uint32_t* get_bitmap() const { return words_.data(); }

  [[nodiscard]] Match match_range(IntegerRange range) const {
    if (kind_ == Kind::kEmpty || range.max < bounds_.min || range.min > bounds_.max) {
      return Match::kNone;
    }
    if (kind_ != Kind::kRange) return match_overlapping_range(range);
    return range.min >= bounds_.min && range.max <= bounds_.max ? Match::kAll : Match::kSome;
  }
  // Returns a range or bitmap that agrees with a kIntervals predicate within `range`, if that is
  // cheap to build.
  [[nodiscard]] std::optional<IntegerPredicate> simplify_within(IntegerRange range) const;
  // Sets flags[i] to whether the set contains values[i].
  void test_values(std::span<const int64_t> values, uint8_t* flags) const;

 private:
  [[nodiscard]] Match match_overlapping_range(IntegerRange range) const;
  void allocate_bitmap();
  void set_bit(int64_t value);
  void set_bits(std::span<const int64_t> values);

  Kind kind_ = Kind::kEmpty;
  IntegerRange bounds_;
  // The bitmap or the Bloom filter.
  PooledVector<uint32_t> words_;
  // kIntervals, and kBloom with few values.
  IntervalSet intervals_;
};

}  // namespace mpp

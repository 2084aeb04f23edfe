#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "common/integer_range.h"
#include "storage/schema.h"

namespace mpp {

// What a segment's record states about one column, so that the segment can be pruned unopened.
struct ColumnBounds {
  ColumnNumber column_number = 0;
  // The order keys of the non-NULL values; kEmptyRange if there are none.
  IntegerRange range = kEmptyRange;
  bool has_nulls = false;
};

// Names the bounds of a sorted segment's first sort column without its lowest and highest rows, so
// that a few late rows do not widen them. They must not be used for pruning.
inline constexpr ColumnNumber kCoreRangeColumn = INT16_MIN;

// The bounds of some columns of one segment, or of a set of segments.
using BoundsList = std::span<const ColumnBounds>;

// Returns null if `list` lacks the column.
inline const ColumnBounds* find_bounds(BoundsList list, ColumnNumber column_number) {
  const auto entry = std::ranges::find(list, column_number, &ColumnBounds::column_number);
  return entry == list.end() ? nullptr : &*entry;
}

// Returns bounds that allow every value if `list` lacks the column.
inline ColumnBounds get_bounds(BoundsList list, ColumnNumber column_number) {
  const ColumnBounds* bounds = find_bounds(list, column_number);
  return bounds != nullptr ? *bounds : ColumnBounds{column_number, kFullRange, true};
}

constexpr bool do_ranges_overlap(IntegerRange left, IntegerRange right) {
  return std::max(left.min, right.min) <= std::min(left.max, right.max);
}

// Returns whether the type has order keys that mean the same in every segment.
constexpr bool has_comparable_bounds(TypeId type_id) {
  return type_id != TypeId::kNumeric && type_id != TypeId::kInterval && type_id != TypeId::kOpaque;
}

// Precondition for both: `flat` is flat, and its type has comparable bounds.
ColumnBounds compute_column_bounds(ColumnNumber column_number, const Vector& flat);
// The key of a NULL row is arbitrary.
std::vector<int64_t> compute_order_keys(const Vector& flat);

}  // namespace mpp

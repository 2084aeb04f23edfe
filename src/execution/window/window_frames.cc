#include "execution/window/window_frames.h"

#include <algorithm>

#include "execution/expression/calendar.h"

namespace mpp {
namespace {

bool has_offset(FrameBound bound) {
  return bound.kind == FrameBoundKind::kPreceding || bound.kind == FrameBoundKind::kFollowing;
}

// Finds one bound of the frames of consecutive rows.
class BoundFinder {
 public:
  BoundFinder(const WindowOperator& window, const WindowLayout& layout, const Vector* order_key,
              bool is_end)
      : window_(window),
        layout_(layout),
        order_key_(order_key),
        bound_(is_end ? window.frame_end : window.frame_start),
        is_end_(is_end),
        offset_(bound_.kind == FrameBoundKind::kPreceding   ? -Int128{bound_.offset}
                : bound_.kind == FrameBoundKind::kFollowing ? bound_.offset
                                                            : 0) {}

  uint32_t find_bound(const WindowLayout::RowContext& context) {
    if (bound_.kind == FrameBoundKind::kUnbounded) {
      return is_end_ ? context.partition.end : context.partition.begin;
    }
    if (window_.frame_unit == FrameUnit::kRows) return add_offset(context.row, context.partition);
    if (window_.frame_unit == FrameUnit::kGroups || !has_offset(bound_)) {
      return layout_.get_first_row(add_offset(context.group, context.partition_groups));
    }
    const Int128 key = get_key(context.row);
    const Int128 first_excluded_key = key + (is_infinite(key) ? 0 : offset_) + is_end_;
    next_row_ = std::max(next_row_, context.partition.begin);
    while (next_row_ < context.partition.end && get_key(next_row_) < first_excluded_key)
      ++next_row_;
    return next_row_;
  }

 private:
  // No offset leads from a finite key to these, or from these to another key.
  static constexpr Int128 kInfiniteKey = Int128{1} << 80;
  static constexpr Int128 kNullKey = Int128{1} << 90;

  static bool is_infinite(Int128 key) { return key >= kInfiniteKey || key <= -kInfiniteKey; }

  [[nodiscard]] uint32_t add_offset(uint32_t index, RowRange limits) const {
    return std::clamp<Int128>(index + offset_ + is_end_, limits.begin, limits.end);
  }

  // Ascends within a partition.
  [[nodiscard]] Int128 get_key(uint32_t row) const {
    const SortKey& order = window_.order_keys[0];
    if (order_key_->nulls && order_key_->nulls[row] != 0) {
      return order.are_nulls_first ? -kNullKey : kNullKey;
    }
    const int64_t value = order_key_->get_values<int64_t>()[row];
    Int128 key = value;
    const TypeId type_id = order_key_->type_id;
    const bool is_timestamp = type_id == TypeId::kTimestamp || type_id == TypeId::kTimestampTz;
    if ((type_id == TypeId::kDate && !is_finite_date(value)) ||
        (is_timestamp && !is_finite_timestamp(value))) {
      key = key < 0 ? -kInfiniteKey : kInfiniteKey;
    }
    return order.is_descending ? -key : key;
  }

  const WindowOperator& window_;
  const WindowLayout& layout_;
  const Vector* order_key_;
  const FrameBound bound_;
  const bool is_end_;
  const Int128 offset_;
  uint32_t next_row_ = 0;
};

}  // namespace

bool has_range_offset(const WindowOperator& window) {
  return window.frame_unit == FrameUnit::kRange &&
         (has_offset(window.frame_start) || has_offset(window.frame_end));
}

PooledVector<RowRange> compute_frames(const WindowOperator& window, const WindowLayout& layout,
                                      const Vector* order_key) {
  PooledVector<RowRange> frames(layout.get_row_count());
  if (window.frame_start.kind == FrameBoundKind::kUnbounded &&
      window.frame_end.kind == FrameBoundKind::kUnbounded) {
    layout.visit_rows(
        [&](const WindowLayout::RowContext& context) { frames[context.row] = context.partition; });
    return frames;
  }
  BoundFinder begin_finder(window, layout, order_key, false);
  BoundFinder end_finder(window, layout, order_key, true);
  layout.visit_rows([&](const WindowLayout::RowContext& context) {
    const uint32_t begin = begin_finder.find_bound(context);
    frames[context.row] = {begin, std::max(begin, end_finder.find_bound(context))};
  });
  return frames;
}

PooledVector<RowRange> clip_frames(std::span<const RowRange> frames, const WindowLayout& layout,
                                   FramePart part) {
  using enum FramePart;
  PooledVector<RowRange> parts(frames.size());
  layout.visit_rows([&](const WindowLayout::RowContext& context) {
    const RowRange frame = frames[context.row];
    const RowRange center = part == kBeforePeers || part == kAfterPeers
                                ? context.peers
                                : RowRange{context.row, context.row + 1};
    const uint32_t begin = std::clamp(center.begin, frame.begin, frame.end);
    const uint32_t end = std::clamp(center.end, frame.begin, frame.end);
    if (part == kBeforeRow || part == kBeforePeers) {
      parts[context.row] = {frame.begin, begin};
    } else {
      parts[context.row] = part == kRow ? RowRange{begin, end} : RowRange{end, frame.end};
    }
  });
  return parts;
}

}  // namespace mpp

#include "execution/scan/top_rows.h"

#include "execution/scan/scan_filter.h"

namespace mpp {
namespace {

constexpr Int128 kLastRank = Int128{1} << 64;

}  // namespace

TopRowsThreshold::TopRowsThreshold(const ScanOperator& scan, const TopRowsRequirement& requirement)
    : requirement_(requirement),
      column_index_(find_column_index(scan, requirement.key.column_id)),
      column_number_(scan.columns[column_index_].schema.column_number),
      // Unequal values of the other types can have equal order keys.
      are_ties_needed_(requirement.are_ties_needed ||
                       get_physical_type(scan.columns[column_index_].schema.type.id) !=
                           PhysicalType::kInt64) {}

TopRowsThreshold::Rank TopRowsThreshold::get_null_rank() const {
  return requirement_.key.are_nulls_first ? -kLastRank : kLastRank;
}

TopRowsThreshold::Rank TopRowsThreshold::get_best_rank(const ColumnBounds& bounds) const {
  if (bounds.range.min > bounds.range.max) return get_null_rank();
  const Rank rank = requirement_.key.is_descending ? ~bounds.range.max : bounds.range.min;
  return bounds.has_nulls ? std::min(rank, get_null_rank()) : rank;
}

TopRowsThreshold::Rank TopRowsThreshold::find_guaranteed_rank(const SegmentTree& segments) const {
  Rank guaranteed_rank = kLastRank;
  const auto may_improve = [&](BoundsList list) { return get_best_rank(list) < guaranteed_rank; };
  const auto add_segment = [&](const VisibleSegment& visible, BoundsList list) {
    const uint64_t deleted_count =
        visible.deleted_positions ? visible.deleted_positions->cardinality() : 0;
    if (!visible.segment || visible.row_count - deleted_count < requirement_.row_count) return;
    const ColumnBounds bounds = get_bounds(list, column_number_);
    const Rank worst_rank = requirement_.key.is_descending ? ~bounds.range.min : bounds.range.max;
    guaranteed_rank = std::min(
        guaranteed_rank, bounds.has_nulls ? std::max(worst_rank, get_null_rank()) : worst_rank);
  };
  // If values ascend with the id, one pass would find a new maximum in every segment. Passes over
  // the newest segments let the last one, which covers all, skip most.
  for (SegmentId id_count = 1; id_count / 16 <= segments.get_last_id(); id_count *= 16) {
    segments.visit_segments(may_improve, add_segment,
                            segments.get_last_id() - std::min(id_count, segments.get_last_id()));
  }
  return guaranteed_rank;
}

bool TopRowsThreshold::is_rank_needed(Rank rank) const {
  const MutexLock lock(mutex_);
  return ranks_.size() < requirement_.row_count || rank < ranks_.top() ||
         (are_ties_needed_ && rank == ranks_.top());
}

void TopRowsThreshold::add_emitted_rows(const Vector& values) {
  const Vector flat = flatten_vector(values);
  const Rank best_rank = get_best_rank(compute_column_bounds(column_number_, flat));
  const MutexLock lock(mutex_);
  const auto is_improvement = [this](Rank rank) MPP_REQUIRES(mutex_) {
    return ranks_.size() < requirement_.row_count || rank < ranks_.top();
  };
  if (!is_improvement(best_rank)) return;
  const std::vector<int64_t> keys = compute_order_keys(flat);
  const bool is_descending = requirement_.key.is_descending;
  for (size_t index = 0; index < keys.size(); ++index) {
    // Rows often ascend, and the heap changes least if the best ones come first.
    const size_t row = is_descending ? keys.size() - 1 - index : index;
    const Rank value_rank = is_descending ? ~keys[row] : keys[row];
    const Rank rank = flat.nulls && flat.nulls[row] != 0 ? get_null_rank() : value_rank;
    if (!is_improvement(rank)) continue;
    ranks_.push(rank);
    if (ranks_.size() > requirement_.row_count) ranks_.pop();
  }
}

}  // namespace mpp

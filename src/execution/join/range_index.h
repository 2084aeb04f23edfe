#pragma once

// Narrows the candidate pairs of a join by its inequality conditions. With a lower bound
// `build <= probe` and an upper bound `build >= probe`, each build row is an interval; this covers
// a point in an interval on either side, overlaps and bands. The index compares order keys, which
// may be equal for unequal values, so the join still evaluates all conditions on the candidates.

#include <memory>
#include <span>
#include <vector>

#include "execution/expression_evaluator.h"
#include "execution/join/join_layout.h"
#include "execution/join/join_table.h"

namespace mpp {

// Returns whether a RangeIndex can use a condition. It then needs the build keys as payload.
bool has_range_conditions(const JoinLayout& layout);

// Immutable once built.
class RangeIndex {
 public:
  // One prober's candidates for its current batch.
  class Cursor {
   public:
    Cursor(const RangeIndex& index, const JoinLayout& layout, const EvaluationContext& context);

    // Replaces the first build row of each probe row's key by the position of its first candidate.
    // kNoRow stays, and also results if there is none.
    void find_first_positions(const Batch& input, std::span<uint32_t> rows);
    [[nodiscard]] uint32_t get_next_position(uint32_t probe_row, uint32_t position) const {
      return index_.find_reaching(index_.entries_[position].previous, min_upper_keys_[probe_row]);
    }
    [[nodiscard]] uint32_t get_build_row(uint32_t position) const {
      return index_.entries_[position].row;
    }

   private:
    const RangeIndex& index_;
    // Each is null if the join has no such bound.
    std::unique_ptr<ExpressionEvaluator> max_lower_evaluator_;
    std::unique_ptr<ExpressionEvaluator> min_upper_evaluator_;
    std::vector<int64_t> min_upper_keys_;
  };

  // Returns null if the join has no range condition, or has so few rows per key that an index would
  // not be faster.
  static std::unique_ptr<RangeIndex> create(const JoinLayout& layout, const JoinTable& table,
                                            const EvaluationContext& context);

  [[nodiscard]] size_t get_byte_count() const;

 private:
  // Both links stay within the rows of one key, and are kNoRow at their start.
  struct Entry {
    int64_t upper_key = 0;
    uint32_t row = 0;
    uint32_t previous = kNoRow;
    // The last earlier position with a greater upper_key.
    uint32_t previous_greater = kNoRow;
  };

  // Returns the last position up to `position` whose upper_key is at least `min_upper_key`.
  [[nodiscard]] uint32_t find_reaching(uint32_t position, int64_t min_upper_key) const {
    while (position != kNoRow && entries_[position].upper_key < min_upper_key) {
      position = entries_[position].previous_greater;
    }
    return position;
  }

  // By position: ordered by the first row of their key, and then by lower key.
  std::vector<int64_t> lower_keys_;
  std::vector<Entry> entries_;
  // The rows of the key whose first row is r have the positions [offsets_[r], offsets_[r + 1]).
  std::vector<uint32_t> offsets_;
};

}  // namespace mpp

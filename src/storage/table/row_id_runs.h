#pragma once

#include <span>
#include <vector>

#include "storage/segment.h"

namespace mpp {

// The runs of consecutive row ids in a segment, sorted by id. A merge interleaves the runs of its
// inputs, so that the bounds of row groups cannot locate an id. Immutable.
class RowIdRuns : public CachedObject {
 public:
  explicit RowIdRuns(const Segment& segment);

  // Returns false if the runs are too short to be worth their memory.
  [[nodiscard]] bool is_usable() const { return !runs_.empty(); }
  // Returns the ascending positions of the rows that have one of `row_ids`.
  [[nodiscard]] std::vector<uint32_t> find_positions(std::span<const RowId> row_ids) const;

 private:
  struct Run {
    RowId last_row_id;
    uint32_t last_position;
    uint32_t row_count;
  };

  std::vector<Run> runs_;
};

}  // namespace mpp

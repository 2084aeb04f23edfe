#pragma once

#include <span>
#include <vector>

#include "execution/aggregate/group_index.h"

namespace mpp {

// The runs of equal keys in a batch, as a table that is sorted by those keys has them. Only the
// first row of each run needs a lookup.
class KeyRuns {
 public:
  // If the rows of `keys` have long runs, keeps only the first row of each and returns true.
  bool try_collapse_runs(std::span<Vector> keys);
  // Returns the groups of all rows, given those of the collapsed ones. Valid until the next call.
  GroupedRows expand_groups(const GroupedRows& runs);

 private:
  // The first row of each run, followed by the row count.
  std::vector<uint32_t> run_starts_;
  UninitializedVector<uint32_t> groups_;
  std::vector<uint32_t> first_rows_;
  // After a batch without runs, this many are not examined.
  uint32_t skipped_batch_count_ = 0;
};

}  // namespace mpp

#pragma once

#include <memory>
#include <vector>

#include "storage/table/row_versions.h"

namespace mpp {

// A change scan hides the unchanged rows of a segment. As a bitmap, those would take a bit for
// every row of the table in each running query, however few rows have changed. This class
// compresses each such set, shares it among the captures that use it, and charges it to the segment
// cache. Not thread-safe, but any thread may release a result.
class ComplementCache {
 public:
  // Returns the positions below `row_count` that are not in `positions`. All calls must pass the
  // same `row_count`.
  std::shared_ptr<const PositionSet> get_complement(PositionSet positions, uint32_t row_count);

 private:
  struct Entry;

  std::vector<std::weak_ptr<const Entry>> entries_;
};

}  // namespace mpp

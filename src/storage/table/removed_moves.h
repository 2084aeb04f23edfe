#pragma once

#include <roaring/roaring64map.hh>

#include <memory>

#include "storage/table/row_versions.h"
#include "storage/table/table_image.h"

namespace mpp {

// The moved versions of one segment that a cleanup is about to remove.
struct MovedVersions {
  // Null if there are none.
  std::shared_ptr<const StoredSegment> stored;
  PositionSet positions;
  // Of those that have replaced an earlier version.
  roaring::Roaring64Map origins;

  // Sets `origins`. Needs no lock. Clears `positions` if the segment cannot be read.
  void read_origins();
};

// Which rows of a table have lost their last version, a moved one, to a cleanup that could not
// store their origins: before kOriginStampVersion, or because it could not read them. Only the
// horizon of the TableRecord is durable, so after a restart, copy or split, any earlier deletion
// may be of such a row. Not thread-safe.
class RemovedMoves {
 public:
  // From now on, any row that a transaction below `horizon` has deleted may have moved.
  void forget_origins(Gxid horizon) {
    unlisted_horizon_ = horizon;
    origins_.clear();
  }
  // Returns false, and changes nothing, if the origins would take too much memory.
  bool try_add_origins(const roaring::Roaring64Map& origins);
  [[nodiscard]] bool may_contain(Gxid deleter, RowId origin) const {
    return deleter < unlisted_horizon_ || origins_.contains(static_cast<uint64_t>(origin));
  }

 private:
  Gxid unlisted_horizon_ = kInvalidGxid;
  roaring::Roaring64Map origins_;
};

}  // namespace mpp

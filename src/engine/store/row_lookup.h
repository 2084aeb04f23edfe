#pragma once

#include <span>
#include <vector>

#include "storage/table/segment_probe.h"

namespace mpp {

// A sorted set of row ids, or of origins, to look up in segments.
class RowIdSet {
 public:
  explicit RowIdSet(std::vector<RowId> row_ids);

  [[nodiscard]] size_t get_size() const { return row_ids_.size(); }
  [[nodiscard]] bool contains(RowId row_id) const;
  // Returns whether a member lies within the segment's range of row ids.
  [[nodiscard]] bool overlaps(const SegmentMetadata& metadata) const;
  // These two return the ascending positions of the rows whose row id, or origin, is a member.
  [[nodiscard]] std::vector<uint32_t> find_by_row_id(const StoredSegment& stored) const;
  [[nodiscard]] std::vector<uint32_t> find_by_origin(const StoredSegment& stored) const;

 private:
  [[nodiscard]] std::span<const RowId> select_range(RowId min_row_id, RowId max_row_id) const;

  std::vector<RowId> row_ids_;
};

struct RowIdentity {
  uint32_t position;
  RowId row_id;
  RowId origin;
};

// Precondition: `positions` is ascending.
std::vector<RowIdentity> read_identities(const StoredSegment& stored,
                                         std::span<const uint32_t> positions);

}  // namespace mpp

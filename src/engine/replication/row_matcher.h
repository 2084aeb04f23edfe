#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "engine/store/row_lookup.h"

namespace mpp {

// A row that a local segment shares with a merged one.
struct RowMatch {
  uint32_t position;
  uint32_t merged_position;
};

// Joins local segments with one merged segment on the row id. Methods throw Error.
class RowMatcher {
 public:
  explicit RowMatcher(const StoredSegment& merged);

  // See RowIdSet.
  [[nodiscard]] bool overlaps(const SegmentMetadata& metadata) const {
    return row_ids_.overlaps(metadata);
  }
  [[nodiscard]] SegmentSelection select_segments(const Table* table) const {
    return row_ids_.select_segments(table);
  }
  // Returns the matches by ascending `position`.
  [[nodiscard]] std::vector<RowMatch> match_rows(const StoredSegment& local) const;

 private:
  explicit RowMatcher(std::vector<RowId> row_ids);

  absl::flat_hash_map<RowId, uint32_t> positions_;
  // A bitmap of the row ids modulo its size, which is a power of two. Most rows of an overlapping
  // segment have no match, and the ids are dense, so this saves nearly all their hash lookups.
  std::vector<bool> filter_;
  RowIdSet row_ids_{{}};
};

}  // namespace mpp

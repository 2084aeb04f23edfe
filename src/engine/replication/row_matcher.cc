#include "engine/replication/row_matcher.h"

#include <bit>

#include "storage/files/row_id_file.h"

namespace mpp {
namespace {

constexpr size_t kFilterBitsPerRow = 32;
// A scan of a segment's row ids is faster than a search for more than one in this many.
constexpr size_t kMaxScannedRowsPerId = 256;

}  // namespace

RowMatcher::RowMatcher(const StoredSegment& merged) : RowMatcher(read_row_ids(*merged.segment)) {}

RowMatcher::RowMatcher(std::vector<RowId> row_ids)
    : positions_(row_ids.size()), filter_(std::bit_ceil(row_ids.size() * kFilterBitsPerRow)) {
  const size_t mask = filter_.size() - 1;
  for (uint32_t position = 0; position < row_ids.size(); ++position) {
    positions_.emplace(row_ids[position], position);
    filter_[row_ids[position] & mask] = true;
  }
  row_ids_ = RowIdSet(std::move(row_ids));
}

std::vector<RowMatch> RowMatcher::match_rows(const StoredSegment& local) const {
  const SegmentMetadata& metadata = local.metadata;
  const std::span<const RowId> candidates =
      row_ids_.select_range(metadata.min_row_id, metadata.max_row_id);
  std::vector<RowMatch> matches;
  if (metadata.has_consecutive_row_ids) {
    matches.reserve(candidates.size());
    for (const RowId row_id : candidates)
      matches.push_back(
          {static_cast<uint32_t>(row_id - metadata.min_row_id), positions_.at(row_id)});
  } else if (candidates.size() * kMaxScannedRowsPerId < metadata.row_count) {
    for (const RowIdentity& row : read_identities(local, row_ids_.find_by_row_id(local)))
      matches.push_back({row.position, positions_.at(row.row_id)});
  } else {
    const std::vector<RowId> row_ids = read_row_ids(*local.segment);
    const size_t mask = filter_.size() - 1;
    for (uint32_t position = 0; position < row_ids.size(); ++position) {
      if (!filter_[row_ids[position] & mask]) continue;
      if (const auto entry = positions_.find(row_ids[position]); entry != positions_.end())
        matches.push_back({position, entry->second});
    }
  }
  return matches;
}

}  // namespace mpp

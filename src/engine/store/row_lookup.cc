#include "engine/store/row_lookup.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>

#include "storage/encoding/encoded_column.h"

namespace mpp {
namespace {

bool should_use_row_id_runs(const StoredSegment& stored, size_t row_id_count) {
  // Fewer rows are searched as quickly without the runs.
  constexpr uint32_t kMinSegmentRowCount = 1 << 15;
  // So many ids read most row groups of an index, which costs more than finding the runs.
  constexpr size_t kMinBulkRowIdCount = 256;
  return stored.metadata.row_count >= kMinSegmentRowCount &&
         (row_id_count >= kMinBulkRowIdCount || stored.row_id_runs.find() ||
          stored.segment->find_column({kRowIdColumn})->get_index() == nullptr);
}

}  // namespace

RowIdSet::RowIdSet(std::vector<RowId> row_ids) : row_ids_(std::move(row_ids)) {
  if (!std::ranges::is_sorted(row_ids_))
    hwy::VQSort(row_ids_.data(), row_ids_.size(), hwy::SortAscending());
  row_ids_.erase(std::unique(row_ids_.begin(), row_ids_.end()), row_ids_.end());
}

bool RowIdSet::contains(RowId row_id) const { return std::ranges::binary_search(row_ids_, row_id); }

std::span<const RowId> RowIdSet::select_range(RowId min_row_id, RowId max_row_id) const {
  return {std::ranges::lower_bound(row_ids_, min_row_id),
          std::ranges::upper_bound(row_ids_, max_row_id)};
}

bool RowIdSet::overlaps(const SegmentMetadata& metadata) const {
  return !select_range(metadata.min_row_id, metadata.max_row_id).empty();
}

SegmentSelection RowIdSet::select_segments(const Table* table) const {
  if (table == nullptr) return {};
  const SegmentTree& segments = table->get_catalog().get_tree();
  SegmentSelection selection{.last_id = segments.get_last_id()};
  segments.visit_segments(
      [this](BoundsList bounds) {
        const IntegerRange range = get_bounds(bounds, kRowIdColumn).range;
        return !select_range(range.min, range.max).empty();
      },
      [&](const VisibleSegment& each, BoundsList) { selection.ids.push_back(each.segment_id); });
  return selection;
}

std::vector<uint32_t> RowIdSet::find_by_row_id(const StoredSegment& stored) const {
  const SegmentMetadata& metadata = stored.metadata;
  const std::span<const RowId> row_ids = select_range(metadata.min_row_id, metadata.max_row_id);
  if (!metadata.has_consecutive_row_ids && !row_ids.empty()) {
    if (should_use_row_id_runs(stored, row_ids.size())) {
      const auto runs = stored.row_id_runs.get_or_create(
          [&] { return std::make_shared<RowIdRuns>(*stored.segment); });
      if (runs->is_usable()) return runs->find_positions(row_ids);
    }
    return stored.segment->find_rows(get_hidden_column(kRowIdColumn), make_row_id_vector(row_ids));
  }
  std::vector<uint32_t> positions;
  positions.reserve(row_ids.size());
  for (const RowId row_id : row_ids) positions.push_back(row_id - metadata.min_row_id);
  return positions;
}

std::vector<uint32_t> RowIdSet::find_by_origin(const StoredSegment& stored) const {
  // An origin is never higher than the row id.
  const std::span<const RowId> origins = select_range(kInvalidRowId, stored.metadata.max_row_id);
  if (origins.empty()) return {};
  return stored.segment->find_rows(get_hidden_column(kOriginColumn), make_row_id_vector(origins));
}

std::vector<RowIdentity> read_identities(const StoredSegment& stored,
                                         std::span<const uint32_t> positions) {
  std::vector<RowIdentity> identities;
  if (positions.empty()) return identities;
  const auto read_hidden_column = [&](ColumnNumber column_number) {
    return flatten_vector(stored.segment->read_rows(get_hidden_column(column_number), positions));
  };
  const Vector row_ids = read_hidden_column(kRowIdColumn);
  const Vector origins = read_hidden_column(kOriginColumn);
  identities.reserve(positions.size());
  for (size_t index = 0; index < positions.size(); ++index) {
    identities.push_back(
        {positions[index], row_ids.get_values<RowId>()[index], origins.get_values<RowId>()[index]});
  }
  return identities;
}

std::vector<StoredVersion> describe_versions(const TableSegment& segment,
                                             std::span<const RowIdentity> identities,
                                             Gxid requester) {
  std::vector<uint32_t> positions;
  for (const RowIdentity& identity : identities) positions.push_back(identity.position);
  const RowVersions& versions = segment.versions;
  const std::vector<Gxid> creators = versions.find_creators(positions);
  const std::vector<Gxid> deleters = versions.find_deleters(positions);
  std::vector<uint32_t> creator_command_ids(positions.size());
  if (versions.get_owner() == requester) {
    creator_command_ids = versions.get_owner_rows().find_command_ids(positions);
  }
  std::vector<uint32_t> deleter_command_ids(positions.size());
  if (const auto own = versions.get_deletion_intents().find(requester);
      own != versions.get_deletion_intents().end()) {
    deleter_command_ids = own->second.find_command_ids(positions);
  }
  std::vector<StoredVersion> result;
  result.reserve(identities.size());
  for (size_t index = 0; index < identities.size(); ++index) {
    result.push_back({&segment, identities[index], creators[index], deleters[index],
                      creator_command_ids[index], deleter_command_ids[index]});
  }
  return result;
}

}  // namespace mpp

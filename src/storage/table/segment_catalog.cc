#include "storage/table/segment_catalog.h"

#include <algorithm>

namespace mpp {
namespace {

RowVersions::HiddenRows get_committed_view(const StoredSegment& stored,
                                           const RowVersions& versions) {
  return {.positions = versions.get_deleted_positions(),
          .is_whole_segment = versions.get_owner() != kInvalidGxid ||
                              versions.get_deleted_count() == stored.metadata.row_count};
}

}  // namespace

VisibleSegment SegmentCatalog::describe_segment(SegmentId segment_id, const StoredSegment& stored,
                                                RowVersions::HiddenRows hidden) const {
  return {.segment = hidden.is_whole_segment ? nullptr : stored.segment,
          .deleted_positions = std::move(hidden.positions),
          .shard_id = shard_id_,
          .segment_id = segment_id,
          .row_count = stored.metadata.row_count};
}

void SegmentCatalog::add_segment(SegmentId segment_id, const StoredSegment& stored,
                                 const RowVersions& versions) {
  const SegmentMetadata& metadata = stored.metadata;
  std::vector<ColumnBounds> bounds(metadata.column_bounds.size() + 1);
  bounds.front() = {kRowIdColumn, {metadata.min_row_id, metadata.max_row_id}};
  std::ranges::copy(metadata.column_bounds, bounds.begin() + 1);
  tree_.insert_segment(describe_segment(segment_id, stored, get_committed_view(stored, versions)),
                       std::move(bounds));
  update_stamps(segment_id, versions);
  // Cleanup visits only stamped segments, and must remove this one.
  if (versions.get_dead_count() == metadata.row_count)
    set_stamp_range(segment_id, UINT64_MAX, UINT64_MAX);
}

void SegmentCatalog::release_positions(SegmentId segment_id, const RowVersions& versions) {
  if (versions.get_deleted_positions()) tree_.replace_segment({.segment_id = segment_id});
}

void SegmentCatalog::update_rows(SegmentId segment_id, const StoredSegment& stored,
                                 const RowVersions& versions) {
  tree_.replace_segment(describe_segment(segment_id, stored, get_committed_view(stored, versions)));
  update_stamps(segment_id, versions);
}

void SegmentCatalog::update_stamps(SegmentId segment_id, const RowVersions& versions) {
  Gxid first_stamp = UINT64_MAX;
  Gxid last_stamp = std::max(kFrozenGxid, versions.get_owner());
  for (const StampedPositions* stamps : {&versions.get_insertions(), &versions.get_deletions()}) {
    const auto first = stamps->upper_bound(kFrozenGxid);
    if (first == stamps->end()) continue;
    first_stamp = std::min(first_stamp, first->first);
    last_stamp = std::max(last_stamp, stamps->rbegin()->first);
  }
  set_stamp_range(segment_id, first_stamp, last_stamp);
  add_merge_candidate(segment_id);
}

void SegmentCatalog::finish_cleanup(SegmentId segment_id, const RowVersions& versions,
                                    const DistributedSnapshot& floor) {
  update_stamps(segment_id, versions);
  const auto is_finished = [&](const auto& stamp) { return floor.is_finished(stamp.first); };
  if (std::ranges::all_of(versions.get_insertions(), is_finished) &&
      std::ranges::all_of(versions.get_deletions(), is_finished)) {
    cleanup_candidate_ids_.erase(segment_id);
  }
}

void SegmentCatalog::remove_segment(SegmentId segment_id) {
  tree_.erase_segment(segment_id);
  set_stamp_range(segment_id, kFrozenGxid, kFrozenGxid);
  for (auto& segment_ids : merge_candidate_ids_) segment_ids.erase(segment_id);
}

std::vector<SegmentId> SegmentCatalog::list_stamped_segments(Gxid min_gxid) const {
  std::vector<SegmentId> segment_ids;
  for (auto entry = segments_by_last_stamp_.lower_bound({min_gxid, 0});
       entry != segments_by_last_stamp_.end(); ++entry) {
    segment_ids.push_back(entry->first.second);
  }
  return segment_ids;
}

std::vector<SegmentId> SegmentCatalog::list_cleanup_candidates(Gxid min_gxid) {
  for (const SegmentId segment_id : list_stamped_segments(min_gxid))
    cleanup_candidate_ids_.insert(segment_id);
  return {cleanup_candidate_ids_.begin(), cleanup_candidate_ids_.end()};
}

std::vector<SegmentId> SegmentCatalog::list_segments_stamped_between(
    const DistributedSnapshot& snapshot, Gxid end_gxid) const {
  std::vector<SegmentId> segment_ids;
  // The highest gxid up to the current entry's last stamp that `snapshot` does not see.
  Gxid unseen_gxid = snapshot.get_xmin();
  auto next_running = snapshot.running_gxids.begin();
  for (auto entry = segments_by_last_stamp_.lower_bound({unseen_gxid, 0});
       entry != segments_by_last_stamp_.end(); ++entry) {
    const auto [last_stamp, segment_id] = entry->first;
    const Gxid first_stamp = entry->second;
    while (next_running != snapshot.running_gxids.end() && *next_running <= last_stamp) {
      unseen_gxid = *next_running++;
    }
    if (last_stamp >= snapshot.xmax) unseen_gxid = last_stamp;
    if (first_stamp <= unseen_gxid && first_stamp < end_gxid) segment_ids.push_back(segment_id);
  }
  return segment_ids;
}

void SegmentCatalog::set_stamp_range(SegmentId segment_id, Gxid first_stamp, Gxid last_stamp) {
  if (const auto entry = last_stamps_.extract(segment_id)) {
    segments_by_last_stamp_.erase({entry.mapped(), segment_id});
  }
  if (last_stamp == kFrozenGxid) {
    cleanup_candidate_ids_.erase(segment_id);
    return;
  }
  cleanup_candidate_ids_.insert(segment_id);
  last_stamps_.emplace(segment_id, last_stamp);
  segments_by_last_stamp_.emplace(std::pair(last_stamp, segment_id), first_stamp);
}

}  // namespace mpp

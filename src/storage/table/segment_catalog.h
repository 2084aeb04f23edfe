#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <vector>

#include "storage/segment_tree.h"
#include "storage/table/row_versions.h"
#include "storage/table/segment_builder.h"

namespace mpp {

// Small merges must not wait behind large ones, so each size has its own thread.
enum class MergeSize { kSmall, kLarge };

// Indexes of a Table's segments, with which no statement and no maintenance pass has to visit all
// of them. The table reports every change of a segment's committed state. Not thread-safe.
class SegmentCatalog {
 public:
  explicit SegmentCatalog(ShardId shard_id) : shard_id_(shard_id) {}

  void add_segment(SegmentId segment_id, const StoredSegment& stored, const RowVersions& versions);
  // Call release_positions() before a commit, and update_rows() after it. The first drops the
  // catalog's reference to the set of deleted positions, so that the commit can change that set
  // without copying it.
  void release_positions(SegmentId segment_id, const RowVersions& versions);
  void update_rows(SegmentId segment_id, const StoredSegment& stored, const RowVersions& versions);
  // Call after cleanup, which leaves the committed rows as they are.
  void finish_cleanup(SegmentId segment_id, const RowVersions& versions,
                      const DistributedSnapshot& floor);
  void remove_segment(SegmentId segment_id);

  // Returns all segments as they appear to a snapshot that sees exactly the committed changes.
  // Their bounds include those of kRowIdColumn.
  [[nodiscard]] const SegmentTree& get_tree() const { return tree_; }
  [[nodiscard]] VisibleSegment describe_segment(SegmentId segment_id, const StoredSegment& stored,
                                                RowVersions::HiddenRows hidden) const;
  // Returns the segments with an owner or an unfrozen stamp of at least `min_gxid`.
  [[nodiscard]] std::vector<SegmentId> list_stamped_segments(Gxid min_gxid) const;
  // Returns the segments that may have a stamp below `end_gxid` that `snapshot` does not see.
  [[nodiscard]] std::vector<SegmentId> list_segments_stamped_between(
      const DistributedSnapshot& snapshot, Gxid end_gxid) const;

  // Returns the stamped segments that cleanup can change: those that have changed since their last
  // cleanup or had a stamp beyond its floor, and those with a stamp of at least `min_gxid`.
  std::vector<SegmentId> list_cleanup_candidates(Gxid min_gxid);

  // The segments that have changed since the merges of that size last dismissed them.
  [[nodiscard]] std::vector<SegmentId> list_merge_candidates(MergeSize size) const {
    const auto& segment_ids = merge_candidate_ids_[static_cast<size_t>(size)];
    return {segment_ids.begin(), segment_ids.end()};
  }
  void add_merge_candidate(SegmentId segment_id) {
    for (auto& segment_ids : merge_candidate_ids_) segment_ids.insert(segment_id);
  }
  void dismiss_merge_candidate(MergeSize size, SegmentId segment_id) {
    merge_candidate_ids_[static_cast<size_t>(size)].erase(segment_id);
  }

 private:
  void update_stamps(SegmentId segment_id, const RowVersions& versions);
  void set_stamp_range(SegmentId segment_id, Gxid first_stamp, Gxid last_stamp);

  ShardId shard_id_;
  SegmentTree tree_;
  // These two have the same entries: the highest stamp of each segment, unless it is frozen.
  absl::btree_map<SegmentId, Gxid> last_stamps_;
  // The value is the lowest unfrozen stamp.
  absl::btree_map<std::pair<Gxid, SegmentId>, Gxid> segments_by_last_stamp_;
  absl::btree_set<SegmentId> cleanup_candidate_ids_;
  std::array<absl::btree_set<SegmentId>, 2> merge_candidate_ids_;
};

}  // namespace mpp

#include "storage/table_snapshot.h"

#include "common/hash.h"

namespace mpp {

UncoveredSearches ShardSnapshot::visit_key_candidates(const ColumnSchema& column,
                                                      const Vector& keys,
                                                      SegmentTree::Visitor visit) const {
  std::vector<uint64_t> hashes(keys.row_count);
  hash_keys({&keys, 1}, hashes);
  UncoveredSearches uncovered;
  for (const KeyCandidate& candidate : select_key_candidates(
           segments, key_directories.get(), {&column, 1}, LookupKeys(keys, hashes), uncovered)) {
    segments.visit_segment(candidate.segment_id,
                           [&](const VisibleSegment& visible, BoundsList bounds) {
                             if (visible.segment) visit(visible, bounds);
                           });
  }
  return uncovered;
}

SegmentTotals TableSnapshot::get_totals() const {
  SegmentTotals totals;
  for (const ShardSnapshot& shard : shards) totals += shard.segments.get_totals();
  return totals;
}

std::vector<VisibleSegment> TableSnapshot::list_segments() const {
  std::vector<VisibleSegment> segments;
  for (const ShardSnapshot& shard : shards) {
    shard.segments.visit_all_segments([&](const VisibleSegment& visible, BoundsList) {
      if (visible.segment) segments.push_back(visible);
    });
  }
  return segments;
}

}  // namespace mpp

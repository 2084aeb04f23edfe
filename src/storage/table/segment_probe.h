#pragma once

#include <algorithm>
#include <memory>
#include <type_traits>
#include <utility>
#include <vector>

#include "storage/table/node_store.h"

namespace mpp {

// The part of a TableSegment that may be used without the lock.
struct ProbeTarget {
  SegmentId segment_id;
  std::shared_ptr<const StoredSegment> stored;
  // Rows that committed transactions have deleted; may be null.
  std::shared_ptr<const PositionSet> deleted_positions;
};

// The segments to probe: those in `ids`, which is ascending and ends at or before `last_id`, and
// all segments with an id above `last_id`.
struct SegmentSelection {
  template <typename Range>
  void add_ids(const Range& new_ids) {
    std::ranges::copy_if(new_ids, std::back_inserter(ids), [&](auto id) { return id <= last_id; });
    std::ranges::sort(ids);
    ids.erase(std::ranges::unique(ids).begin(), ids.end());
  }

  SegmentId last_id = kInvalidRecordId;
  std::vector<SegmentId> ids;
};

// `segment` is valid for as long as the lock stays held.
template <typename Matches>
struct ProbeResult {
  SegmentId segment_id;
  const TableSegment* segment;
  Matches matches;
};

// Calls `probe(const ProbeTarget&)` for each selected segment of the table for which
// `is_relevant(const TableSegment&)` holds, and returns the results that are not empty().
//
// The probes read segments, so `lock` is released while they run. Segments that writes and merges
// add meanwhile are probed in further rounds, the last of which keeps the lock. The result is
// therefore complete for the table as it is when the function returns. Each segment is tested only
// once, so `is_relevant` must hold for every segment for which it may come to hold.
template <typename IsRelevant, typename Probe>
auto probe_segments(NodeStore& store, NodeStore::Lock& lock MPP_REQUIRES(store), TableId table_id,
                    IsRelevant is_relevant, Probe probe, const SegmentSelection& selection) {
  constexpr int kMaxUnlockedRounds = 8;
  constexpr uint64_t kMaxLockedRowCount = 1024;
  std::vector<ProbeResult<std::invoke_result_t<Probe, const ProbeTarget&>>> results;
  SegmentId last_probed_id = selection.last_id;
  for (int round = 0;; ++round) {
    store.check_replica(table_id.replica);
    const Table* table = store.find_table(table_id);
    if (table == nullptr) return decltype(results)();
    const auto& segments = table->get_segments();
    std::vector<ProbeTarget> targets;
    uint64_t row_count = 0;
    const auto add_target = [&](SegmentId segment_id, const TableSegment& segment) {
      if (!is_relevant(segment)) return;
      targets.push_back({segment_id, segment.stored, segment.versions.get_deleted_positions()});
      row_count += segment.stored->metadata.row_count;
    };
    for (size_t index = 0; round == 0 && index < selection.ids.size(); ++index) {
      const auto entry = segments.find(selection.ids[index]);
      if (entry != segments.end()) add_target(entry->first, entry->second);
    }
    for (auto entry = segments.upper_bound(last_probed_id); entry != segments.end(); ++entry) {
      last_probed_id = entry->first;
      add_target(entry->first, entry->second);
    }
    const bool is_last_round = targets.empty() || round == kMaxUnlockedRounds ||
                               (round > 0 && row_count <= kMaxLockedRowCount);
    const auto probe_targets = [&] {
      for (const ProbeTarget& target : targets) {
        auto matches = probe(target);
        if (!matches.empty()) results.push_back({target.segment_id, nullptr, std::move(matches)});
      }
    };
    if (is_last_round) {
      probe_targets();
      std::erase_if(results, [&](const auto& each) { return !segments.contains(each.segment_id); });
      for (auto& result : results) result.segment = &segments.at(result.segment_id);
      return results;
    }
    lock.unlock();
    probe_targets();
    targets.clear();
    lock.lock();
  }
}

}  // namespace mpp

#pragma once

#include <span>
#include <vector>

#include "storage/table/segment_probe.h"
#include "storage/table/unique_key_set.h"

namespace mpp {

// Matches unique keys against the segments of a table that may hold them.
class KeyProbe {
 public:
  enum class Versions { kUndeleted, kAll };

  // Releases `lock` meanwhile. `key_sets` must outlive this object.
  KeyProbe(NodeStore& store, NodeStore::Lock& lock MPP_REQUIRES(store), TableId table_id,
           std::span<const UniqueKeySet> key_sets, Versions versions = Versions::kUndeleted);

  // As probe_segments(), for a `probe` that calls find_matches(). The caller holds the lock
  // that it passed to the constructor, which the analysis cannot follow into a member.
  template <typename Probe>
  auto probe_table(Probe probe) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    const auto is_relevant = [this](const TableSegment& segment) {
      return versions_ == Versions::kAll ||
             segment.versions.get_deleted_count() < segment.stored->metadata.row_count;
    };
    auto results = probe_segments(store_, lock_, table_id_, is_relevant, probe, selection_);
    for (const Search& search : searches_) {
      store_.note_key_searches(table_id_, search.key_set->get_columns(), search.uncovered);
    }
    return results;
  }

  // Returns the rows of `target` that have a key of key_sets[set_index].
  std::vector<UniqueKeySet::Match> find_matches(size_t set_index, const ProbeTarget& target);

 private:
  struct Search {
    const UniqueKeySet* key_set;
    std::vector<KeyCandidate> candidates;
    UncoveredSearches uncovered;
  };

  NodeStore& store_;
  NodeStore::Lock& lock_;
  const TableId table_id_;
  const Versions versions_;
  std::vector<Search> searches_;
  SegmentSelection selection_;
};

}  // namespace mpp

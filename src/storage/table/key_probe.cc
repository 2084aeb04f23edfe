#include "storage/table/key_probe.h"

#include <algorithm>
#include <ranges>

namespace mpp {

KeyProbe::KeyProbe(NodeStore& store, NodeStore::Lock& lock, TableId table_id,
                   std::span<const UniqueKeySet> key_sets, Versions versions)
    : store_(store), lock_(lock), table_id_(table_id), versions_(versions) {
  for (const UniqueKeySet& key_set : key_sets) searches_.push_back({&key_set});
  const Table* table = store.find_table(table_id);
  if (table == nullptr) return;
  const std::shared_ptr<const KeyDirectories> directories = table->get_key_directories();
  const SegmentTree segments = table->get_catalog().get_tree();
  lock.unlock();
  selection_.last_id = segments.get_last_id();
  for (Search& search : searches_) {
    search.candidates =
        select_key_candidates(segments, directories.get(), search.key_set->get_columns(),
                              search.key_set->make_lookup_keys(), search.uncovered);
    selection_.add_ids(std::views::transform(search.candidates, &KeyCandidate::segment_id));
  }
  lock.lock();
}

std::vector<UniqueKeySet::Match> KeyProbe::find_matches(size_t set_index,
                                                        const ProbeTarget& target) {
  const Search& search = searches_[set_index];
  const UniqueKeySet& key_set = *search.key_set;
  std::span<const uint32_t> key_rows;
  if (target.segment_id <= selection_.last_id) {
    const auto candidate = std::ranges::lower_bound(search.candidates, target.segment_id, {},
                                                    &KeyCandidate::segment_id);
    if (candidate == search.candidates.end() || candidate->segment_id != target.segment_id)
      return {};
    key_rows = candidate->key_rows;
  }
  const PositionSet* skipped_positions =
      versions_ == Versions::kAll ? nullptr : target.deleted_positions.get();
  return key_set.find_matches(*target.stored, skipped_positions, key_rows);
}

}  // namespace mpp

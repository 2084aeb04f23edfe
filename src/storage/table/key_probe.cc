#include "storage/table/key_probe.h"

#include <algorithm>

namespace mpp {

KeyProbe::KeyProbe(NodeStore& store, NodeStore::Lock& lock, TableId table_id,
                   std::span<const UniqueKeySet> key_sets, Versions versions)
    : store_(store), lock_(lock), table_id_(table_id), versions_(versions) {
  for (const UniqueKeySet& key_set : key_sets) searches_.push_back({&key_set});
  const Table* table = store.find_table(table_id);
  if (table == nullptr || !table->get_key_directories()) return;
  const std::shared_ptr<const KeyDirectories> directories = table->get_key_directories();
  lock.unlock();
  for (Search& search : searches_) {
    if (const auto directory = find_key_directory(*directories, search.key_set->get_columns())) {
      search.last_covered_id = directory->get_last_segment_id();
      search.candidates = directory->find_candidates(search.key_set->get_sought_keys());
    }
  }
  selection_.last_id =
      std::ranges::min_element(searches_, {}, &Search::last_covered_id)->last_covered_id;
  std::vector<SegmentId>& ids = selection_.ids;
  for (const Search& search : searches_) {
    for (const KeyDirectory::Candidate& candidate : search.candidates) {
      if (candidate.segment_id <= selection_.last_id) ids.push_back(candidate.segment_id);
    }
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  lock.lock();
}

std::vector<UniqueKeySet::Match> KeyProbe::find_matches(size_t set_index,
                                                        const ProbeTarget& target) {
  Search& search = searches_[set_index];
  const UniqueKeySet& key_set = *search.key_set;
  std::span<const uint32_t> key_rows;
  if (target.segment_id > search.last_covered_id) {
    search.uncovered.add_segment(*target.stored->segment, key_set.get_columns().front(),
                                 key_set.get_sought_keys());
  } else {
    const auto candidate = std::ranges::lower_bound(search.candidates, target.segment_id, {},
                                                    &KeyDirectory::Candidate::segment_id);
    if (candidate == search.candidates.end() || candidate->segment_id != target.segment_id)
      return {};
    key_rows = candidate->key_rows;
  }
  const PositionSet* skipped_positions =
      versions_ == Versions::kAll ? nullptr : target.deleted_positions.get();
  return key_set.find_matches(*target.stored, skipped_positions, key_rows);
}

}  // namespace mpp

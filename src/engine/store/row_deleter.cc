#include "engine/store/row_deleter.h"

#include "engine/store/row_lookup.h"

namespace mpp {

Gxid RowDeleter::delete_rows(std::vector<RowId> deleted_row_ids, bool is_moved) {
  if (deleted_row_ids.empty()) return kInvalidGxid;
  const RowIdSet row_ids(std::move(deleted_row_ids));
  NodeStore::Lock lock = store_.acquire_lock();
  // Rollbacks of subtransactions are applied first. Applying them after the probe could remove a
  // segment that its results point to.
  store_.observe_transaction(transaction_);
  auto results = probe_row_ids(
      store_, lock, table_id_, row_ids,
      [](const StoredSegment&, std::vector<uint32_t> positions) { return positions; });
  Table& table = store_.open_table(transaction_, table_id_);

  std::vector<PositionSet> marks;
  size_t found_count = 0;
  for (const auto& [segment_id, segment, matches] : results) {
    found_count += matches.size();
    const PositionSet& positions = marks.emplace_back(matches.size(), matches.data());
    if (role_ == Role::kFollower) continue;
    const PositionSet conflicts =
        segment->versions.find_delete_conflicts(transaction_.gxid, positions);
    if (conflicts.isEmpty()) continue;
    if (segment->versions.is_deleted(conflicts.minimum())) {
      throw_error(sqlstate::kSerializationFailure,
                  "could not serialize access due to concurrent update");
    }
    return segment->versions.find_undecided_deleter(conflicts.minimum(), kInvalidGxid);
  }
  if (found_count < row_ids.get_size()) {
    if (role_ == Role::kLeader) store_.check_coverage(transaction_.snapshot);
    throw_error(sqlstate::kDataCorrupted, "storage {} has only {} of the {} rows to delete",
                table_id_.storage_id, found_count, row_ids.get_size());
  }
  for (size_t index = 0; index < results.size(); ++index) {
    const TableSegment& segment = *results[index].segment;
    PositionSet& positions = marks[index];
    positions -= segment.versions.get_own_deletions(transaction_.gxid);
    if (role_ == Role::kLeader && !has_other_owner(segment, transaction_.gxid)) {
      replaced_rows_.push_back({segment.stored, {positions.begin(), positions.end()}});
    }
    table.delete_rows(transaction_, results[index].segment_id, std::move(positions), is_moved);
  }
  return kInvalidGxid;
}

}  // namespace mpp

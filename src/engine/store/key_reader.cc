#include "engine/store/key_reader.h"

#include "common/batch_codec.h"
#include "common/error.h"
#include "common/hash.h"

namespace mpp {

ReadByKeyReply read_rows_by_key(const TableSnapshot& table, const ReadByKey& request,
                                NodeStore& store) {
  const Batch keys = decode_batch(request.key);
  if (keys.columns.size() != 1 || keys.row_count != 1 ||
      keys.columns[0].type_id != request.key_column.type.id) {
    throw_error(sqlstate::kProtocolViolation, "the key does not match column {} of storage {}",
                request.key_column.column_number, request.storage_id);
  }
  Vector key = flatten_vector(keys.columns[0]);
  if (key.physical_type == PhysicalType::kInt64) key.range = compute_range(key);
  ReadByKeyReply reply;
  const auto read_segment = [&](const VisibleSegment& visible) {
    const auto& [segment, deleted_positions, shard_id] = visible;
    std::vector<uint32_t> positions = segment->find_rows(request.key_column, key);
    if (deleted_positions) {
      std::erase_if(positions,
                    [&](uint32_t position) { return deleted_positions->contains(position); });
    }
    if (positions.empty()) return;
    Batch rows{.row_count = static_cast<uint32_t>(positions.size())};
    rows.columns.reserve(request.columns.size());
    for (const ColumnSchema& column : request.columns) {
      rows.columns.push_back(segment->read_rows(column, positions));
    }
    encode_batch(rows, reply.batches.emplace_back());
  };

  uint64_t hash = 0;
  hash_keys({&key, 1}, {&hash, 1});
  const SoughtKeys sought_key{compute_key_bounds(key), {&hash, 1}};
  const std::span columns(&request.key_column, 1);
  size_t covered_count = 0;
  if (const auto directory =
          table.key_directories ? find_key_directory(*table.key_directories, columns) : nullptr) {
    const std::vector<SegmentId>& ids = table.segment_ids;
    for (const KeyDirectory::Candidate& candidate : directory->find_candidates(sought_key)) {
      const auto id = std::ranges::lower_bound(ids, candidate.segment_id);
      if (id != ids.end() && *id == candidate.segment_id)
        read_segment(table.segments[id - ids.begin()]);
    }
    covered_count = std::ranges::upper_bound(ids, directory->get_last_segment_id()) - ids.begin();
  }
  UncoveredSearches searches;
  for (const VisibleSegment& visible : std::span(table.segments).subspan(covered_count)) {
    read_segment(visible);
    searches.add_segment(*visible.segment, request.key_column, sought_key);
  }
  if (searches.search_count > 0) {
    const NodeStore::Lock lock = store.acquire_lock();
    store.note_key_searches({request.replica, request.storage_id}, columns, searches);
  }
  return reply;
}

}  // namespace mpp

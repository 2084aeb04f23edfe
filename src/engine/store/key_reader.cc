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
  const auto read_segment = [&](const VisibleSegment& visible, BoundsList) {
    const Segment* segment = visible.segment.get();
    const PositionSet* deleted_positions = visible.deleted_positions.get();
    std::vector<uint32_t> positions = segment->find_rows(request.key_column, key);
    if (deleted_positions != nullptr) {
      std::erase_if(positions,
                    [&](uint32_t position) { return deleted_positions->contains(position); });
    }
    if (positions.empty()) return;
    segment->prefetch_rows(request.columns, positions);
    Batch rows{.row_count = static_cast<uint32_t>(positions.size())};
    rows.columns.reserve(request.columns.size());
    for (const ColumnSchema& column : request.columns) {
      rows.columns.push_back(segment->read_rows(column, positions));
    }
    encode_batch(rows, reply.batches.emplace_back());
  };

  for (const ShardSnapshot& shard : table.shards) {
    const UncoveredSearches searches =
        shard.visit_key_candidates(request.key_column, key, read_segment);
    // A single search is not counted, because the segment that has the key must be searched even
    // with a key directory.
    if (searches.search_count <= 1) continue;
    const NodeStore::Lock lock = store.acquire_lock();
    store.note_key_searches({request.replica, request.storage_id}, {&request.key_column, 1},
                            searches);
  }
  return reply;
}

}  // namespace mpp

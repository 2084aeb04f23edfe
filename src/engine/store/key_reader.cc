#include "engine/store/key_reader.h"

#include "common/batch_codec.h"
#include "common/error.h"

namespace mpp {

ReadByKeyReply read_rows_by_key(const TableSnapshot& table, const ReadByKey& request) {
  const Batch keys = decode_batch(request.key);
  if (keys.columns.size() != 1 || keys.columns[0].type_id != request.key_column.type.id) {
    throw_error(sqlstate::kProtocolViolation, "the key does not match column {} of storage {}",
                request.key_column.column_number, request.storage_id);
  }
  Vector key = flatten_vector(keys.columns[0]);
  if (key.physical_type == PhysicalType::kInt64) key.range = compute_range(key);
  ReadByKeyReply reply;
  for (const auto& [segment, deleted_positions] : table.segments) {
    std::vector<uint32_t> positions = segment->find_rows(request.key_column, key);
    if (deleted_positions) {
      std::erase_if(positions,
                    [&](uint32_t position) { return deleted_positions->contains(position); });
    }
    if (positions.empty()) continue;
    Batch rows{.row_count = static_cast<uint32_t>(positions.size())};
    rows.columns.reserve(request.columns.size());
    for (const ColumnSchema& column : request.columns) {
      rows.columns.push_back(segment->read_rows(column, positions));
    }
    encode_batch(rows, reply.batches.emplace_back());
  }
  return reply;
}

}  // namespace mpp

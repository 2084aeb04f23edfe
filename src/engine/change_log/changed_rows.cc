#include "engine/change_log/changed_rows.h"

#include "common/batch_codec.h"
#include "common/serialization.h"

namespace mpp {

void ChangedRows::append_rows(const RowLayout& layout, const Batch& rows) {
  auto builder = builders_.find(layout);
  if (builder == builders_.end()) {
    std::vector<TypeId> type_ids;
    for (const Vector& column : rows.columns) type_ids.push_back(column.type_id);
    builder = builders_.try_emplace(layout, type_ids).first;
  }
  builder->second.append_batch(rows);
  row_count_ += rows.row_count;
}

ChangedRows::Parts ChangedRows::finish() {
  Parts parts;
  for (auto& [layout, builder] : std::exchange(builders_, {}))
    parts.emplace_back(layout, builder.finish());
  row_count_ = 0;
  return parts;
}

std::string ChangedRows::encode() {
  std::string bytes;
  for (const auto& [layout, rows] : finish()) {
    ByteWriter(bytes).write(layout);
    encode_batch(rows, bytes);
  }
  return bytes;
}

ChangedRows::Parts ChangedRows::decode(std::string_view bytes) {
  Parts parts;
  while (!bytes.empty()) {
    ByteReader reader(bytes);
    auto& [layout, rows] = parts.emplace_back(reader.read<RowLayout>(), Batch());
    bytes = reader.get_remaining_bytes();
    rows = decode_next_batch(bytes);
    reader.require(!layout.empty() && layout[0] == std::pair(kRowIdColumn, TypeId::kInt64) &&
                       rows.row_count > 0 && rows.columns.size() == layout.size() + 1 &&
                       rows.columns.back().type_id == TypeId::kInt64 &&
                       std::ranges::equal(layout, std::span(rows.columns).first(layout.size()), {},
                                          &RowLayout::value_type::second, &Vector::type_id),
                   "changed rows do not match their layout");
  }
  return parts;
}

}  // namespace mpp

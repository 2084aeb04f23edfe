#include "execution/join/chunk_rows.h"

#include <fmt/format.h>

#include "common/table_lookup.h"
#include "execution/pipeline/columns.h"

namespace mpp {
namespace {

struct RowsByOffset : CachedObject {
  RowsByOffset(const KeyIndex& index, const Vector& chunk_keys) : rows(chunk_keys.row_count) {
    index.find_rows({&chunk_keys, 1}, rows);
    charge_bytes(rows.size() * sizeof(uint32_t));
  }

  PooledVector<uint32_t> rows;
};

}  // namespace

const GroupJoin* find_group_join(const PlanNode& node, ColumnId key) {
  if (!contains_column(node.output_columns, key)) return nullptr;
  if (const auto* grouping = std::get_if<AggregateOperator>(&node.operation)) {
    const std::optional<GroupJoin>& group_join = grouping->group_join;
    return group_join && group_join->key == key ? &*group_join : nullptr;
  }
  if (const auto* project = std::get_if<ProjectOperator>(&node.operation)) {
    const std::optional<ColumnId> child_key = find_projected_column(*project, key);
    return child_key ? find_group_join(node.children[0], *child_key) : nullptr;
  }
  // Only the columns of a join's probe side keep their dictionary.
  const bool keeps_dictionary = std::holds_alternative<FilterOperator>(node.operation) ||
                                std::holds_alternative<JoinOperator>(node.operation);
  return keeps_dictionary ? find_group_join(node.children[0], key) : nullptr;
}

bool ChunkRows::try_index_build_slots(std::span<const Batch> batches, size_t key_index) {
  decltype(build_rows_) build_rows;
  uint64_t serial = 0;
  uint32_t row = 0;
  uint32_t indexed_count = 0;
  for (const Batch& batch : batches) {
    const Vector& keys = batch.columns[key_index];
    const KeyChunk* chunk = find_key_chunk(keys);
    if (chunk == nullptr || (serial != 0 && serial != chunk->key_space_serial)) return false;
    serial = chunk->key_space_serial;
    uint32_t* rows =
        build_rows.try_emplace(chunk->chunk_index, kKeyChunkSlotCount, kNoRow).first->second.data();
    const uint8_t* nulls = keys.dictionary->nulls.get();
    for (const uint32_t offset : std::span(keys.codes.get(), batch.row_count)) {
      if (rows[offset] != kNoRow) return false;
      if (nulls == nullptr || nulls[offset] == 0) {
        rows[offset] = row;
        ++indexed_count;
      }
      ++row;
    }
  }
  if (indexed_count == 0) return false;
  build_serial_ = serial;
  build_rows_ = std::move(build_rows);
  return true;
}

std::shared_ptr<uint32_t[]> ChunkRows::find_rows(const KeyIndex& index, const Vector& keys,
                                                 const KeyChunk& chunk) const {
  std::shared_ptr<uint32_t[]> rows = allocate_array<uint32_t>(keys.row_count);
  if (chunk.key_space_serial != build_serial_) {
    const Vector& chunk_keys = *keys.dictionary;
    const auto table = rows_by_chunk_.get_or_create<RowsByOffset>(
        fmt::format("{} {}", chunk.key_space_serial, chunk.chunk_index),
        fmt::to_string(chunk_keys.row_count),
        [&] { return std::make_shared<RowsByOffset>(index, chunk_keys); });
    look_up_rows(table->rows, keys.codes.get(), keys.row_count, rows.get());
  } else if (const auto table = build_rows_.find(chunk.chunk_index); table != build_rows_.end()) {
    look_up_rows(table->second, keys.codes.get(), keys.row_count, rows.get());
  } else {
    std::fill_n(rows.get(), keys.row_count, kNoRow);
  }
  return rows;
}

}  // namespace mpp

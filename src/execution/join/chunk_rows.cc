#include "execution/join/chunk_rows.h"

#include <fmt/format.h>

#include "common/memory_pool.h"
#include "common/table_lookup.h"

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

std::shared_ptr<uint32_t[]> ChunkRows::find_rows(const KeyIndex& index, const Vector& keys,
                                                 const KeyChunk& chunk) const {
  const Vector& chunk_keys = *keys.dictionary;
  const auto table = rows_by_chunk_.get_or_create<RowsByOffset>(
      fmt::format("{} {}", chunk.key_space_serial, chunk.chunk_index),
      fmt::to_string(chunk_keys.row_count),
      [&] { return std::make_shared<RowsByOffset>(index, chunk_keys); });
  std::shared_ptr<uint32_t[]> rows = allocate_array<uint32_t>(keys.row_count);
  look_up_rows(table->rows, keys.codes.get(), keys.row_count, rows.get());
  return rows;
}

}  // namespace mpp

#include "storage/table/removed_moves.h"

#include "common/error.h"
#include "storage/hidden_columns.h"

namespace mpp {

void MovedVersions::read_origins() {
  std::vector<uint32_t> rows(positions.cardinality());
  positions.toUint32Array(rows.data());
  const auto read_column = [&](ColumnNumber column_number) {
    return flatten_vector(stored->segment->read_rows(get_hidden_column(column_number), rows));
  };
  try {
    const Vector row_ids = read_column(kRowIdColumn);
    const Vector origin_column = read_column(kOriginColumn);
    for (size_t index = 0; index < rows.size(); ++index) {
      const RowId origin = origin_column.get_values<RowId>()[index];
      if (origin != row_ids.get_values<RowId>()[index]) origins.add(static_cast<uint64_t>(origin));
    }
    origins.runOptimize();
  } catch (const Error&) {
    // A damaged file must not stop the cleanup that may remove it.
    positions = {};
  }
}

bool RemovedMoves::try_add_origins(const roaring::Roaring64Map& origins) {
  constexpr size_t kMaxByteCount = size_t{1} << 20;
  if (origins_.getSizeInBytes() + origins.getSizeInBytes() > kMaxByteCount) return false;
  origins_ |= origins;
  return true;
}

}  // namespace mpp

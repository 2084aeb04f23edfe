#include "execution/exchange/row_splitter.h"

#include <algorithm>

namespace mpp {
namespace {

// All partitions take their rows from one chunk of a column while it is cached. Otherwise each
// would load the whole column from memory.
constexpr uint32_t kChunkRowCount = 8192;

// Element c * partition count + p is the number of rows of partition p before the end of chunk c.
std::vector<uint32_t> find_chunk_ends(const RowPartitions& partitions) {
  std::vector<uint32_t> ends;
  for (size_t first_row = 0; first_row < partitions.row_indexes.size();
       first_row += kChunkRowCount) {
    for (size_t index = 0; index + 1 < partitions.offsets.size(); ++index) {
      const std::span<const uint32_t> rows = partitions.get_rows(index);
      ends.push_back(std::ranges::lower_bound(rows, first_row + kChunkRowCount) - rows.begin());
    }
  }
  return ends;
}

template <typename T>
void split_values(const Vector& flat, const RowPartitions& partitions,
                  std::span<const uint32_t> chunk_ends, std::span<Batch> batches) {
  for (Batch& batch : batches) {
    Vector& part = batch.columns.emplace_back(flat);
    part.row_count = batch.row_count;
    part.values = allocate_array<T>(batch.row_count);
  }
  const T* input = flat.get_values<T>();
  for (size_t index = 0; index < chunk_ends.size(); ++index) {
    const size_t partition_index = index % batches.size();
    const uint32_t* rows = partitions.get_rows(partition_index).data();
    T* __restrict output = batches[partition_index].columns.back().template get_values<T>();
    const uint32_t begin = index < batches.size() ? 0 : chunk_ends[index - batches.size()];
    const uint32_t end = chunk_ends[index];
#pragma GCC unroll 4
    for (uint32_t row = begin; row < end; ++row) output[row] = input[rows[row]];
  }
}

void append_selected_rows(const Vector& column, const RowPartitions& partitions,
                          std::span<Batch> batches) {
  for (size_t index = 0; index < batches.size(); ++index) {
    if (batches[index].row_count == 0) continue;
    batches[index].columns.push_back(select_rows(column, partitions.get_rows(index)));
  }
}

// The batches have no columns yet.
std::vector<Batch> make_partition_batches(const RowPartitions& partitions) {
  std::vector<Batch> batches(partitions.offsets.size() - 1);
  for (size_t index = 0; index < batches.size(); ++index) {
    batches[index].row_count = partitions.get_rows(index).size();
  }
  return batches;
}

}  // namespace

std::vector<Batch> split_rows(const Batch& rows, const RowPartitions& partitions) {
  std::vector<Batch> batches = make_partition_batches(partitions);
  const std::vector<uint32_t> chunk_ends = find_chunk_ends(partitions);
  for (const Vector& column : rows.columns) {
    if (rows.row_count > kChunkRowCount && column.layout == Layout::kFlat && !column.nulls &&
        !column.display_scales) {
      visit_physical_type(column.physical_type, [&]<typename T>() {
        split_values<T>(column, partitions, chunk_ends, batches);
      });
      continue;
    }
    append_selected_rows(column, partitions, batches);
  }
  return batches;
}

std::vector<Batch> split_permuted_rows(const Batch& rows, const RowPartitions& partitions) {
  std::vector<Batch> batches = make_partition_batches(partitions);
  // Each column stays cached while all partitions take their rows from it.
  for (const Vector& column : rows.columns) append_selected_rows(column, partitions, batches);
  return batches;
}

}  // namespace mpp

#include "common/batch_limiter.h"

#include <algorithm>

namespace mpp {
namespace {

// Reading this many entries of a dictionary in order costs as much as reading one at random.
constexpr uint64_t kEntriesPerRow = 8;

size_t get_string_length(const Vector& column, uint32_t row) {
  if (column.layout == Layout::kDictionary) {
    return column.dictionary->get_values<std::string_view>()[column.codes[row]].size();
  }
  return column.get_values<std::string_view>()[column.layout == Layout::kFlat ? row : 0].size();
}

std::span<const std::string_view> get_strings(const Vector& flat) {
  return {flat.get_values<std::string_view>(), flat.row_count};
}

}  // namespace

size_t BatchLimiter::get_upper_bound_bytes(const Vector& column, size_t column_index) {
  size_t byte_count = 0;
  if (column.layout == Layout::kConstant) return column.row_count * get_string_length(column, 0);
  if (column.layout == Layout::kFlat) {
    for (const std::string_view text : get_strings(column)) byte_count += text.size();
    return byte_count;
  }
  if (summaries_.size() <= column_index) summaries_.resize(column_index + 1);
  DictionarySummary& summary = summaries_[column_index];
  // Unlike lock(), these comparisons do not write the reference count that all threads share.
  if (summary.dictionary.owner_before(column.dictionary) ||
      column.dictionary.owner_before(summary.dictionary)) {
    summary = {column.dictionary};
  }
  summary.seen_row_count += column.row_count;
  if (!summary.max_length &&
      summary.seen_row_count * kEntriesPerRow >= column.dictionary->row_count) {
    summary.max_length =
        std::ranges::max(get_strings(*column.dictionary), {}, &std::string_view::size).size();
  }
  if (summary.max_length) return *summary.max_length * column.row_count;
  for (uint32_t row = 0; row < column.row_count; ++row)
    byte_count += get_string_length(column, row);
  return byte_count;
}

uint32_t BatchLimiter::count_fitting_rows(const Batch& batch) {
  size_t byte_count = 0;
  for (size_t index = 0; index < batch.columns.size(); ++index) {
    if (batch.columns[index].physical_type != PhysicalType::kString) continue;
    byte_count += get_upper_bound_bytes(batch.columns[index], index);
  }
  if (byte_count <= limit_bytes_) return batch.row_count;
  byte_count = 0;
  for (uint32_t row = 0; row < batch.row_count; ++row) {
    for (const Vector& column : batch.columns) {
      if (column.physical_type == PhysicalType::kString)
        byte_count += get_string_length(column, row);
    }
    if (byte_count > limit_bytes_) return std::max(row, 1U);
  }
  return batch.row_count;
}

}  // namespace mpp

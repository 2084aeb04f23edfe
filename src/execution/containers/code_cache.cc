#include "execution/containers/code_cache.h"

#include <algorithm>
#include <ranges>

#include "common/table_lookup.h"
#include "execution/expression/vector_operations.h"

namespace mpp {
namespace {

// A dictionary of up to this many rows is computed whole, even if the batch is smaller.
constexpr uint32_t kSmallDictionarySize = 256;
// Initializing this many entries costs about as much as computing one.
constexpr uint64_t kEntriesPerRow = 64;

}  // namespace

std::shared_ptr<uint32_t[]> CodeCache::map_rows(const Vector& column, Compute compute) {
  const uint32_t entry_count = column.dictionary ? column.dictionary->row_count : 0;
  if (column.dictionary != dictionary_) {
    dictionary_ = column.dictionary;
    use_count_ = known_count_ = 0;
    results_.clear();
    are_results_codes_ = false;
    if (mode_ == Mode::kMayComputeAll && entry_count > 0 &&
        entry_count <= std::max(column.row_count, kSmallDictionarySize)) {
      results_.resize(known_count_ = entry_count);
      compute(*dictionary_, results_.data());
      are_results_codes_ = std::ranges::equal(results_, std::views::iota(0U, entry_count));
    }
  }
  if (are_results_codes_) return column.codes;
  use_count_ += column.row_count;
  if (results_.empty() && entry_count <= use_count_ * kEntriesPerRow) {
    results_.assign(entry_count, kUnknown);
  }
  std::shared_ptr<uint32_t[]> results = allocate_array<uint32_t>(column.row_count);
  if (results_.empty()) {
    compute(flatten_vector(column), results.get());
    return results;
  }
  look_up_rows(results_, column.codes.get(), column.row_count, results.get());
  if (known_count_ < entry_count) compute_missing_results(column, compute, results.get());
  return results;
}

void CodeCache::compute_missing_results(const Vector& column, Compute compute, uint32_t* results) {
  const Mask is_missing =
      make_mask(column.row_count, [=](size_t row) { return results[row] == kUnknown; });
  std::vector<uint32_t> missing_rows;
  collect_set_rows(is_missing.get(), column.row_count, missing_rows);
  if (missing_rows.empty()) return;
  const auto code_array = allocate_array<uint32_t>(missing_rows.size());
  const uint32_t* codes = column.codes.get();
  uint32_t* new_codes = code_array.get();
  uint32_t* entries = results_.data();
  size_t new_count = 0;
  for (const uint32_t row : missing_rows) {
    new_codes[new_count] = codes[row];
    new_count += std::exchange(entries[codes[row]], 0) == kUnknown ? 1 : 0;
  }
  const auto new_results = allocate_array<uint32_t>(new_count);
  compute(select_rows(*dictionary_, {new_codes, new_count}), new_results.get());
  for (size_t index = 0; index < new_count; ++index) entries[new_codes[index]] = new_results[index];
  for (const uint32_t row : missing_rows) results[row] = entries[codes[row]];
  known_count_ += new_count;
}

}  // namespace mpp

#include "execution/aggregate/range_table.h"

#include <absl/container/inlined_vector.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

#include "common/integer_range.h"
#include "storage/encoding/packed_kernels.h"

namespace mpp {
namespace {

// A window doubles or halves to keep its rows and groups near kTargetWindowBytes.
constexpr uint32_t kMinWindowSize = 1 << 12;
constexpr uint32_t kMaxWindowSize = 1 << 20;
constexpr size_t kTargetWindowBytes = 256 << 10;

// Below these means, the fixed cost of a slice or a window exceeds what its rows save.
constexpr uint64_t kMinRowsPerSlice = 4;
constexpr uint64_t kMinRowsPerWindow = 64;
// A batch with shorter runs is sorted, which only a fraction of the rows may need.
constexpr uint32_t kMinRowsPerRun = 32;
constexpr uint64_t kMinRowsPerUnorderedRow = 4;
// These limits apply as if the table had this many further rows.
constexpr uint64_t kFreeRowCount = 1 << 18;

constexpr size_t kMinRowsPerCombinedRow = 2;
constexpr uint32_t kMergedChunkRowCount = 4 * kBatchRowCount;
// The next rows of a run are prefetched this many slices ahead.
constexpr size_t kPrefetchedSliceDistance = 2;
constexpr uint32_t kMaxPrefetchedRowCount = 256;

// Returns the last row, and each row for which `is_boundary(its key, the next key)` holds.
template <typename Predicate>
std::vector<uint32_t> find_last_rows(std::span<const int64_t> keys, Predicate is_boundary) {
  const uint32_t last_row = keys.size() - 1;
  const Mask boundaries =
      make_mask(last_row, [=](size_t row) { return is_boundary(keys[row], keys[row + 1]); });
  std::vector<uint32_t> rows;
  collect_set_rows(boundaries.get(), last_row, rows);
  rows.push_back(last_row);
  return rows;
}

std::span<const int64_t> get_keys(const Batch& flat_results) {
  return {flat_results.columns[0].get_values<int64_t>(), flat_results.row_count};
}

// Calls visit(bounds) for each ascending run.
template <typename Visitor>
void visit_run_bounds(std::span<const int64_t> keys, std::span<const uint32_t> last_rows,
                      Visitor visit) {
  uint32_t first_row = 0;
  for (const uint32_t last_row : last_rows) {
    visit(IntegerRange{keys[std::exchange(first_row, last_row + 1)], keys[last_row]});
  }
}

// Precondition: the keys exceed `min_key` by less than 2^32.
std::vector<uint32_t> sort_row_indexes(std::span<const int64_t> keys, int64_t min_key) {
  UninitializedVector<uint64_t> words(keys.size());
  for_each_row(keys.size(), [=, output = words.data()](size_t row) {
    output[row] = get_span({min_key, keys[row]}) << 32 | row;
  });
  hwy::VQSort(words.data(), words.size(), hwy::SortAscending());
  return {words.begin(), words.end()};
}

template <typename To, typename From>
std::shared_ptr<To[]> convert_array(const From* values, size_t count, From base = 0) {
  std::shared_ptr<To[]> result = allocate_array<To>(count);
  for_each_row(count, [=, output = result.get()](size_t index) {
    output[index] = static_cast<To>(values[index] - base);
  });
  return result;
}

// Calls visit(index of the first word, bit offsets from that word) for the set bits of `words`.
template <typename Visitor>
void visit_set_bits(std::span<const uint64_t> words, Visitor visit) {
  for (size_t first = 0; first < words.size(); first += kRowGroupWordCount) {
    const uint32_t word_count = std::min<size_t>(kRowGroupWordCount, words.size() - first);
    const uint32_t bit_count = count_set_bits(&words[first], word_count);
    uint16_t offsets[kRowGroupRowCount + 64];
    list_set_bits(&words[first], 0, word_count, bit_count, offsets);
    visit(first, std::span<const uint16_t>(offsets, bit_count));
  }
}

// Copies the `words` at `indexes` to `output`, and sets `first_ranks` at those indexes to the
// number of set bits in the earlier ones. Returns the number of all set bits.
MPP_VECTORIZED uint32_t gather_and_rank_words(const uint64_t* words,
                                              std::span<const uint32_t> indexes, uint64_t* output,
                                              uint32_t* first_ranks) {
  uint32_t bit_count = 0;
  for (const uint32_t index : indexes) {
    first_ranks[index] = bit_count;
    bit_count += std::popcount(*output++ = words[index]);
  }
  return bit_count;
}

// Adds up consecutive rows with equal keys, if that removes enough of them.
void combine_adjacent_rows(Batch& flat_results) {
  const std::span<const int64_t> keys = get_keys(flat_results);
  const std::vector<uint32_t> last_rows = find_last_rows(keys, std::not_equal_to());
  if (last_rows.size() * kMinRowsPerCombinedRow > keys.size()) return;
  const auto prefix_sums = allocate_array<int64_t>(keys.size());
  for (Vector& column : std::span(flat_results.columns).subspan(1)) {
    const Vector addends = flatten_vector(column);
    const int64_t* values = addends.get_values<int64_t>();
    std::partial_sum(values, values + keys.size(), prefix_sums.get());
    column = make_flat_vector(TypeId::kInt64, last_rows.size());
    std::ranges::transform(last_rows, column.get_values<int64_t>(),
                           [sums = prefix_sums.get(), previous = int64_t{0}](uint32_t row) mutable {
                             return sums[row] - std::exchange(previous, sums[row]);
                           });
  }
  flat_results.columns[0] = select_rows(flat_results.columns[0], last_rows);
  flat_results.row_count = last_rows.size();
}

template <typename T>
[[gnu::always_inline]] inline void prefetch_elements(const T* array, size_t begin, size_t end) {
  if (array == nullptr) return;
  end = std::min(end, begin + kMaxPrefetchedRowCount);
  for (; begin < end; begin += kCacheLineBytes / sizeof(T)) __builtin_prefetch(array + begin);
  __builtin_prefetch(array + end - 1);
}

// Adds `count` uninitialized elements, and returns the first.
template <typename T>
T* extend_vector(UninitializedVector<T>& elements, size_t count) {
  elements.resize(elements.size() + count);
  return elements.data() + elements.size() - count;
}

}  // namespace

// The rows of one batch, in the narrowest types that hold them.
struct RangeTable::Chunk {
  // Exactly one member is set, unless all rows are 0.
  struct Addends {
    int64_t constant = 0;
    std::shared_ptr<int32_t[]> narrow;
    std::shared_ptr<int64_t[]> wide;
  };

  int64_t min_key;
  std::shared_ptr<uint32_t[]> key_offsets;
  std::shared_ptr<uint8_t[]> codes;
  absl::InlinedVector<Addends, 2> sums;

  [[gnu::always_inline]] void prefetch_values(uint32_t begin_row, uint32_t end_row) const {
    prefetch_elements(codes.get(), begin_row, end_row);
    for (const Addends& addends : sums) {
      prefetch_elements(addends.narrow.get(), begin_row, end_row);
      prefetch_elements(addends.wide.get(), begin_row, end_row);
    }
  }
};

bool RangeTable::has_suitable_runs(std::span<const int64_t> keys) {
  const std::vector<uint32_t> last_rows = find_last_rows(keys, std::greater());
  if (last_rows.size() * kMinRowsPerRun > keys.size()) return false;
  uint64_t window_count = 0;
  visit_run_bounds(keys, last_rows,
                   [&](IntegerRange bounds) { window_count += get_span(bounds) / kMaxWindowSize; });
  return window_count * kMinRowsPerWindow <= keys.size();
}

RangeTable::RangeTable(size_t sum_count)
    : sum_count_(sum_count), window_size_(kMinWindowSize), output_columns_(1 + sum_count) {}

RangeTable::~RangeTable() = default;

size_t RangeTable::get_words_per_group() const {
  return code_count_ > 0 ? std::bit_ceil(get_word_count(code_count_)) : sum_count_;
}

bool RangeTable::is_affordable(const Work& work) const {
  const uint64_t window_count =
      std::min(work.slice_count, get_span(work.key_range) / kMaxWindowSize);
  return std::max({work.slice_count * kMinRowsPerSlice, window_count * kMinRowsPerWindow,
                   work.unordered_row_count * kMinRowsPerUnorderedRow}) <=
         work.row_count + kFreeRowCount;
}

bool RangeTable::try_add_batch(const Batch& results, const uint32_t* codes, uint32_t code_count) {
  if (code_count > kMaxCodeCount || !format_.try_add_batch(results)) return false;
  code_count_ = code_count;
  Batch rows = results;
  rows.columns[0] = flatten_vector(rows.columns[0]);
  if (codes == nullptr) combine_adjacent_rows(rows);
  std::vector<uint32_t> last_rows = find_last_rows(get_keys(rows), std::greater());
  const auto count_slices = [](IntegerRange range) { return get_span(range) / kMaxWindowSize + 1; };
  IntegerRange bounds = kEmptyRange;
  uint64_t slice_count = 0;
  visit_run_bounds(get_keys(rows), last_rows, [&](IntegerRange run_bounds) {
    bounds = unite_ranges(bounds, run_bounds);
    slice_count += count_slices(run_bounds);
  });
  const bool needs_sort = (last_rows.size() - 1) * kMinRowsPerRun > rows.row_count;
  Work work = work_;
  work.row_count += rows.row_count;
  work.unordered_row_count += needs_sort ? rows.row_count : 0;
  work.slice_count += needs_sort ? count_slices(bounds) : slice_count;
  work.key_range = unite_ranges(work.key_range, bounds);
  if (get_span(bounds) > UINT32_MAX || !is_affordable(work)) return false;

  std::vector<uint32_t> sorted_codes;
  if (needs_sort) {
    const std::vector<uint32_t> row_indexes = sort_row_indexes(get_keys(rows), bounds.min);
    rows = select_rows(rows, row_indexes);
    last_rows = {rows.row_count - 1};
    if (codes != nullptr) {
      for (const uint32_t row : row_indexes) sorted_codes.push_back(codes[row]);
      codes = sorted_codes.data();
    }
  }
  work.byte_count += store_runs(rows, codes, bounds.min, last_rows, runs_);
  work_ = work;
  return true;
}

size_t RangeTable::store_runs(const Batch& results, const uint32_t* codes, int64_t min_key,
                              std::span<const uint32_t> last_rows, std::vector<Run>& runs) {
  const std::span<const int64_t> keys = get_keys(results);
  const auto chunk =
      std::make_shared<Chunk>(min_key, convert_array<uint32_t>(keys.data(), keys.size(), min_key));
  size_t row_byte_count = sizeof(uint32_t);
  if (codes != nullptr) {
    chunk->codes = convert_array<uint8_t>(codes, keys.size());
    row_byte_count += sizeof(uint8_t);
  }
  for (const Vector& column : std::span(results.columns).subspan(1)) {
    const Vector sums = decode_dictionary(column);
    const int64_t* values = sums.get_values<int64_t>();
    const IntegerRange bounds = get_bounds(sums);
    Chunk::Addends& addends = chunk->sums.emplace_back();
    if (sums.layout == Layout::kConstant) {
      addends.constant = *values;
    } else if (std::in_range<int32_t>(bounds.min) && std::in_range<int32_t>(bounds.max)) {
      addends.narrow = convert_array<int32_t>(values, keys.size());
      row_byte_count += sizeof(int32_t);
    } else {
      addends.wide = convert_array<int64_t>(values, keys.size());
      row_byte_count += sizeof(int64_t);
    }
  }
  for (uint32_t first_row = 0; const uint32_t last_row : last_rows) {
    runs.push_back({keys[first_row], first_row, last_row + 1, chunk});
    first_row = last_row + 1;
  }
  return keys.size() * row_byte_count + sizeof(Chunk) + last_rows.size() * sizeof(Run) +
         results.columns.size() * 2 * kCacheLineBytes;
}

uint64_t RangeTable::merge_runs() {
  Work work{.key_range = work_.key_range};
  std::vector<Run> runs;
  for (CodedResults groups; take_results(groups, kMergedChunkRowCount);) {
    const uint32_t last_row = groups.results.row_count - 1;
    work.row_count += groups.results.row_count;
    work.byte_count += store_runs(groups.results, groups.codes.get(),
                                  get_keys(groups.results).front(), {&last_row, 1}, runs);
  }
  runs_ = std::move(runs);
  work_ = work;
  return work.row_count;
}

MPP_VECTORIZED uint32_t RangeTable::mark_keys(const Run& run, int64_t first_key) {
  const uint32_t* offsets = run.chunk->key_offsets.get();
  // Modulo 2^64.
  const uint64_t base_bit = get_span({first_key, run.chunk->min_key});
  const size_t window_size = window_size_;
  const size_t end_row = run.end_row;
  uint64_t* words = key_bitmap_.data();
  size_t row = run.begin_row;
  for (; row < end_row; ++row) {
    const uint64_t bit = base_bit + offsets[row];
    if (bit >= window_size) break;
    words[bit / 64] |= uint64_t{1} << bit % 64;
  }
  return row;
}

uint32_t RangeTable::rank_keys(std::span<const uint32_t> word_indexes, int64_t first_key) {
  UninitializedVector<uint64_t> used_words(word_indexes.size());
  const uint32_t key_count = gather_and_rank_words(key_bitmap_.data(), word_indexes,
                                                   used_words.data(), first_ranks_.data());
  int64_t* keys = extend_vector(output_columns_[0], key_count);
  visit_set_bits(used_words, [&](size_t first, std::span<const uint16_t> offsets) {
    const uint32_t* indexes = &word_indexes[first];
    int64_t* output = std::exchange(keys, keys + offsets.size());
    const int64_t base = first_key;
#pragma GCC novector
    for (const uint32_t offset : offsets)
      *output++ = base + (indexes[offset / 64] * 64 + offset % 64);
  });
  return key_count;
}

MPP_VECTORIZED void RangeTable::add_slice(const Slice& slice, int64_t first_key,
                                          size_t first_group) {
  const Chunk& chunk = *slice.chunk;
  const auto update_groups = [&](auto update) __attribute__((always_inline)) {
    const uint32_t* offsets = chunk.key_offsets.get();
    const uint64_t base_bit = get_span({first_key, chunk.min_key});
    const uint64_t* words = key_bitmap_.data();
    const uint32_t* first_ranks = first_ranks_.data();
    for (size_t row = slice.begin_row, end_row = slice.end_row; row < end_row; ++row) {
      const uint64_t bit = base_bit + offsets[row];
      update(
          first_ranks[bit / 64] + std::popcount(words[bit / 64] & ((uint64_t{1} << bit % 64) - 1)),
          row);
    }
  };
  if (const uint8_t* codes = chunk.codes.get()) {
    update_groups(
        [=, masks = code_masks_.data(), stride = get_words_per_group()](size_t rank, size_t row) {
          masks[rank * stride + codes[row] / 64] |= uint64_t{1} << codes[row] % 64;
        });
  }
  for (size_t index = 0; index < sum_count_; ++index) {
    const auto make_adder = [sums = &output_columns_[1 + index][first_group]](auto values) {
      return [=](size_t rank, size_t row) { sums[rank] += values[row]; };
    };
    const Chunk::Addends& addends = chunk.sums[index];
    if (addends.narrow) {
      update_groups(make_adder(addends.narrow.get()));
    } else if (addends.wide) {
      update_groups(make_adder(addends.wide.get()));
    } else {
      update_groups(make_adder(RepeatedValue<int64_t>{addends.constant}));
    }
  }
}

std::vector<RangeTable::Slice> RangeTable::take_slices(int64_t first_key) {
  const auto reaches_window = [&](const Run& run) {
    return get_span({first_key, run.next_key}) < window_size_;
  };
  for (; !runs_.empty() && reaches_window(runs_.back()); runs_.pop_back()) {
    active_runs_.push_back(std::move(runs_.back()));
  }
  std::vector<Slice> slices;
  slices.reserve(active_runs_.size());
  uint32_t last_row_count = 0;
  for (size_t index = 0; index < active_runs_.size(); ++index) {
    if (index + kPrefetchedSliceDistance < active_runs_.size()) {
      const Run& later = active_runs_[index + kPrefetchedSliceDistance];
      prefetch_elements(later.chunk->key_offsets.get(), later.begin_row,
                        std::min(later.end_row, later.begin_row + last_row_count + kMinRowsPerRun));
    }
    Run& run = active_runs_[index];
    if (!reaches_window(run)) continue;
    const uint32_t end_row = mark_keys(run, first_key);
    slices.push_back({run.chunk.get(), run.begin_row, end_row});
    last_row_count = end_row - std::exchange(run.begin_row, end_row);
    if (end_row < run.end_row) run.next_key = run.chunk->min_key + run.chunk->key_offsets[end_row];
  }
  return slices;
}

void RangeTable::expand_code_masks(size_t first_group) {
  UninitializedVector<int64_t>& output_keys = output_columns_[0];
  const auto keys =
      convert_array<int64_t>(&output_keys[first_group], output_keys.size() - first_group);
  output_keys.resize(first_group);
  const size_t stride = get_words_per_group();
  const uint32_t shift = std::countr_zero(stride * 64);
  visit_set_bits(code_masks_, [&](size_t first, std::span<const uint16_t> offsets) {
    uint32_t* codes = extend_vector(output_codes_, offsets.size());
    for_each_row(offsets.size(),
                 [=](size_t row) { codes[row] = offsets[row] & ((1U << shift) - 1); });
    int64_t* output = extend_vector(output_keys, offsets.size());
    const int64_t* input = keys.get() + first / stride;
#pragma GCC novector
#pragma GCC unroll 4
    for (const uint32_t offset : offsets) *output++ = input[offset >> shift];
  });
}

void RangeTable::merge_next_window() {
  int64_t first_key = runs_.empty() ? INT64_MAX : runs_.back().next_key;
  for (const Run& run : active_runs_) first_key = std::min(first_key, run.next_key);
  const uint32_t word_count = window_size_ / 64;
  key_bitmap_.resize(word_count);
  first_ranks_.resize(word_count);
  const std::vector<Slice> slices = take_slices(first_key);

  uint64_t* words = key_bitmap_.data();
  collect_set_rows(make_mask(word_count, [=](size_t index) { return words[index] != 0; }).get(),
                   word_count, used_word_indexes_);
  const size_t first_group = output_columns_[0].size();
  const uint32_t key_count = rank_keys(used_word_indexes_, first_key);
  for (auto& sums : std::span(output_columns_).subspan(1)) {
    std::fill_n(extend_vector(sums, key_count), key_count, 0);
  }
  code_masks_.resize(code_count_ > 0 ? key_count * get_words_per_group() : 0);
  std::ranges::fill(code_masks_, 0);
  size_t row_count = 0;
  for (size_t index = 0; index < slices.size(); ++index) {
    const Slice& later = slices[std::min(index + kPrefetchedSliceDistance, slices.size() - 1)];
    later.chunk->prefetch_values(later.begin_row, later.end_row);
    add_slice(slices[index], first_key, first_group);
    row_count += slices[index].end_row - slices[index].begin_row;
  }
  if (code_count_ > 0) expand_code_masks(first_group);
  for (const uint32_t index : used_word_indexes_) words[index] = 0;
  std::erase_if(active_runs_, [](const Run& run) { return run.begin_row == run.end_row; });

  const size_t byte_count =
      row_count * sizeof(uint32_t) + key_count * (2 + get_words_per_group()) * sizeof(uint64_t);
  if (byte_count > 2 * kTargetWindowBytes) window_size_ /= 2;
  if (byte_count < kTargetWindowBytes * 3 / 4) window_size_ *= 2;
  window_size_ = std::clamp(window_size_, kMinWindowSize, kMaxWindowSize);
}

bool RangeTable::take_results(CodedResults& output, uint32_t max_row_count) {
  if (!std::exchange(is_reading_, true)) std::ranges::sort(runs_, std::greater(), &Run::next_key);
  UninitializedVector<int64_t>& keys = output_columns_[0];
  if (keys.size() - output_offset_ < max_row_count / 4 + 1) {
    const auto erase_taken = [count = static_cast<ptrdiff_t>(output_offset_)](auto& values) {
      values.erase(values.begin(), values.begin() + std::min(count, std::ssize(values)));
    };
    std::ranges::for_each(output_columns_, erase_taken);
    erase_taken(output_codes_);
    output_offset_ = 0;
    while (keys.size() < max_row_count && !(runs_.empty() && active_runs_.empty())) {
      merge_next_window();
    }
  }
  if (keys.empty()) return is_reading_ = false;

  // The keys of one batch must fit a Chunk.
  const auto candidates = std::span(keys).subspan(
      output_offset_, std::min<size_t>(max_row_count, keys.size() - output_offset_));
  const auto fits_chunk = [&](int64_t key) { return get_span({candidates[0], key}) <= UINT32_MAX; };
  const uint32_t row_count =
      std::ranges::partition_point(candidates, fits_chunk) - candidates.begin();
  output = {.results = {.row_count = row_count}};
  for (size_t index = 0; index < output_columns_.size(); ++index) {
    Vector column = make_flat_vector(TypeId::kInt64, row_count);
    std::copy_n(&output_columns_[index][output_offset_], row_count, column.get_values<int64_t>());
    column.range = index == 0 ? IntegerRange{candidates[0], candidates[row_count - 1]}
                              : compute_bounds(column);
    format_.apply_to_column(index, column);
    output.results.columns.push_back(std::move(column));
  }
  if (code_count_ > 0) {
    output.codes = convert_array<uint32_t>(&output_codes_[output_offset_], row_count);
  }
  output_offset_ += row_count;
  return true;
}

}  // namespace mpp

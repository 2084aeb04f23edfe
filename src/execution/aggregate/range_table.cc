#include "execution/aggregate/range_table.h"

#include <absl/container/inlined_vector.h>
#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "common/integer_range.h"
#include "storage/encoding/packed_kernels.h"

namespace mpp {
namespace {

// A window doubles or halves to keep its used cache lines near kTargetWindowBytes.
constexpr uint32_t kMinWindowSize = 1 << 12;
constexpr uint32_t kMaxWindowSize = 1 << 18;
constexpr size_t kMaxWindowWordCount = 1 << 19;
constexpr size_t kTargetWindowBytes = 256 << 10;

// Below these means, the fixed cost of a slice or a window exceeds what its rows save.
constexpr uint64_t kMinRowsPerSlice = 2;
constexpr uint64_t kMinRowsPerWindow = 16;
// A batch with shorter runs is sorted, which only a fraction of the rows may need.
constexpr uint32_t kMinRowsPerRun = 32;
constexpr uint64_t kMinRowsPerUnorderedRow = 4;
// These limits apply as if the table had this many further rows.
constexpr uint64_t kFreeRowCount = 1 << 18;

constexpr uint32_t kMergedChunkRowCount = 4 * kBatchRowCount;
// The next rows of a run are prefetched this many slices ahead.
constexpr size_t kPrefetchedSliceDistance = 2;
constexpr uint32_t kPrefetchedRowCount = 128;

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

// Returns the ascending indexes of the set bits, and clears them.
UninitializedVector<uint32_t> take_set_bits(uint64_t* words, uint32_t word_count) {
  std::vector<uint32_t> word_indexes;
  collect_set_rows(make_mask(word_count, [=](size_t index) { return words[index] != 0; }).get(),
                   word_count, word_indexes);
  UninitializedVector<uint64_t> used_words(word_indexes.size());
  std::ranges::transform(word_indexes, used_words.begin(),
                         [=](uint32_t index) { return std::exchange(words[index], 0); });
  UninitializedVector<uint32_t> bit_indexes(count_set_bits(used_words.data(), used_words.size()));
  uint32_t* output = bit_indexes.data();
  visit_set_bits(used_words, [&](size_t first, std::span<const uint16_t> offsets) {
    const uint32_t* indexes = &word_indexes[first];
#pragma GCC novector
    for (const uint32_t offset : offsets) *output++ = indexes[offset / 64] * 64 + offset % 64;
  });
  return bit_indexes;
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

  [[gnu::always_inline]] void prefetch_rows(uint32_t begin_row, uint32_t end_row) const {
    prefetch_elements(key_offsets.get(), begin_row, end_row);
    prefetch_elements(codes.get(), begin_row, end_row);
    for (const Addends& addends : sums) {
      prefetch_elements(addends.narrow.get(), begin_row, end_row);
      prefetch_elements(addends.wide.get(), begin_row, end_row);
    }
  }

  template <typename T>
  [[gnu::always_inline]] static void prefetch_elements(const T* array, size_t begin, size_t end) {
    if (array == nullptr) return;
    for (; begin < end; begin += kCacheLineBytes / sizeof(T)) __builtin_prefetch(array + begin);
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

size_t RangeTable::get_words_per_slot() const {
  return code_count_ > 0 ? std::bit_ceil(get_word_count(code_count_)) : sum_count_;
}

uint32_t RangeTable::get_max_window_size() const {
  return std::min<size_t>(kMaxWindowSize,
                          kMaxWindowWordCount / std::bit_ceil(get_words_per_slot()));
}

bool RangeTable::is_affordable(const Work& work) const {
  const uint64_t window_count =
      std::min(work.slice_count, get_span(work.key_range) / get_max_window_size());
  return std::max({work.slice_count * kMinRowsPerSlice, window_count * kMinRowsPerWindow,
                   work.unordered_row_count * kMinRowsPerUnorderedRow}) <=
         work.row_count + kFreeRowCount;
}

bool RangeTable::try_add_batch(const Batch& results, const uint32_t* codes, uint32_t code_count) {
  if (code_count > kMaxCodeCount || !format_.try_add_batch(results)) return false;
  code_count_ = code_count;
  Batch rows = results;
  rows.columns[0] = flatten_vector(rows.columns[0]);
  std::vector<uint32_t> last_rows = find_last_rows(get_keys(rows), std::greater());
  const auto count_slices = [shift = std::countr_zero(get_max_window_size())](IntegerRange range) {
    return (get_span(range) >> shift) + 1;
  };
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
  slot_words_ = PooledVector<uint64_t>();
  work_ = work;
  return work.row_count;
}

void RangeTable::start_reading() {
  std::ranges::sort(runs_, std::greater(), &Run::next_key);
  window_size_ = std::min(window_size_, get_max_window_size());
}

MPP_VECTORIZED void RangeTable::add_slice(Run& run, int64_t first_key) {
  const Chunk& chunk = *run.chunk;
  const uint32_t* offsets = chunk.key_offsets.get();
  // Modulo 2^64.
  const uint64_t base_slot = get_span({first_key, chunk.min_key});
  const size_t stride = get_words_per_slot();
  const size_t window_size = window_size_;
  const size_t begin_row = run.begin_row;
  const size_t run_end_row = run.end_row;
  uint64_t* used_slots = used_slots_.data();
  size_t end_row = begin_row;
  // The first pass also marks the slots, and finds the end of the slice, which is not empty.
  const auto update_slots = [&](auto update) __attribute__((always_inline)) {
    size_t row = begin_row;
    if (end_row != begin_row) {
      for (const size_t end = end_row; row < end; ++row) update(base_slot + offsets[row], row);
      return;
    }
    for (; row < run_end_row; ++row) {
      const uint64_t slot = base_slot + offsets[row];
      if (slot >= window_size) break;
      used_slots[slot / 64] |= uint64_t{1} << slot % 64;
      update(slot, row);
    }
    end_row = row;
  };
  uint64_t* words = slot_words_.data();
  if (const uint8_t* codes = chunk.codes.get()) {
    update_slots([=](size_t slot, size_t row) {
      words[slot * stride + codes[row] / 64] |= uint64_t{1} << codes[row] % 64;
    });
  } else if (chunk.sums.empty()) {
    update_slots([](size_t /*slot*/, size_t /*row*/) {});
  }
  for (const Chunk::Addends& addends : chunk.sums) {
    const auto make_adder = [=](auto values) {
      return [=](size_t slot, size_t row) { words[slot * stride] += values[row]; };
    };
    if (addends.narrow) {
      update_slots(make_adder(addends.narrow.get()));
    } else if (addends.wide) {
      update_slots(make_adder(addends.wide.get()));
    } else {
      update_slots(make_adder(RepeatedValue<int64_t>{addends.constant}));
    }
    ++words;
  }
  run.begin_row = end_row;
  if (end_row < run_end_row) run.next_key = chunk.min_key + offsets[end_row];
}

void RangeTable::merge_next_window() {
  int64_t first_key = runs_.empty() ? INT64_MAX : runs_.back().next_key;
  for (const Run& run : active_runs_) first_key = std::min(first_key, run.next_key);
  const auto reaches_window = [&](const Run& run) {
    return get_span({first_key, run.next_key}) < window_size_;
  };
  for (; !runs_.empty() && reaches_window(runs_.back()); runs_.pop_back()) {
    active_runs_.push_back(std::move(runs_.back()));
  }
  used_slots_.resize(std::max<size_t>(used_slots_.size(), window_size_ / 64));
  slot_words_.resize(std::max(slot_words_.size(), window_size_ * get_words_per_slot()));
  for (size_t index = 0; index < active_runs_.size(); ++index) {
    const Run& later = active_runs_[(index + kPrefetchedSliceDistance) % active_runs_.size()];
    later.chunk->prefetch_rows(later.begin_row,
                               std::min(later.end_row, later.begin_row + kPrefetchedRowCount));
    if (reaches_window(active_runs_[index])) add_slice(active_runs_[index], first_key);
  }
  std::erase_if(active_runs_, [](const Run& run) { return run.begin_row == run.end_row; });
  empty_window(first_key);
}

void RangeTable::empty_window(int64_t first_key) {
  const UninitializedVector<uint32_t> slots = take_set_bits(used_slots_.data(), window_size_ / 64);
  const size_t stride = get_words_per_slot();
  const auto take_words = [&](size_t word_index, auto* output, size_t output_stride) {
    uint64_t* words = slot_words_.data() + word_index;
    for (const uint32_t slot : slots) {
      *output = std::exchange(words[slot * stride], 0);
      output += output_stride;
    }
  };
  if (code_count_ == 0) {
    int64_t* keys = extend_vector(output_columns_[0], slots.size());
    for_each_row(slots.size(),
                 [=, input = slots.data()](size_t row) { keys[row] = first_key + input[row]; });
    for (size_t index = 0; index < sum_count_; ++index) {
      take_words(index, extend_vector(output_columns_[1 + index], slots.size()), 1);
    }
  } else {
    UninitializedVector<uint64_t> masks((slots.size() + 1) * stride);
    for (size_t index = 0; index < stride; ++index) take_words(index, &masks[index], stride);
    masks.resize(slots.size() * stride);
    const uint32_t shift = std::countr_zero(stride * 64);
    visit_set_bits(masks, [&](size_t first, std::span<const uint16_t> offsets) {
      uint32_t* codes = extend_vector(output_codes_, offsets.size());
      for_each_row(offsets.size(),
                   [=](size_t row) { codes[row] = offsets[row] & ((1U << shift) - 1); });
      int64_t* keys = extend_vector(output_columns_[0], offsets.size());
      const uint32_t* first_slot = &slots[first / stride];
#pragma GCC novector
#pragma GCC unroll 4
      for (const uint32_t offset : offsets) *keys++ = first_key + first_slot[offset >> shift];
    });
  }

  const size_t used_byte_count =
      std::min(slots.size() * kCacheLineBytes, window_size_ * stride * sizeof(uint64_t)) +
      slots.size() * (1 + stride) * sizeof(uint64_t);
  if (used_byte_count > 2 * kTargetWindowBytes) window_size_ /= 2;
  if (used_byte_count < kTargetWindowBytes / 2) window_size_ *= 2;
  window_size_ = std::clamp(window_size_, kMinWindowSize, get_max_window_size());
}

bool RangeTable::take_results(CodedResults& output, uint32_t max_row_count) {
  if (!std::exchange(is_reading_, true)) start_reading();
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

#pragma once

#include <memory>
#include <vector>

#include "execution/aggregate/dense_table.h"

namespace mpp {

// Rows of an integer key, followed either by 64-bit sums or by a code.
struct CodedResults {
  Batch results;
  // Null unless the rows have codes.
  std::shared_ptr<uint32_t[]> codes;
};

// Groups rows that arrive in runs of ascending keys, without a lookup table for all keys.
//
// Rows are buffered in their order, and merged one window of keys at a time, within the L2 cache.
// A first pass over each run's rows in the window marks their keys in a bitmap. The second uses a
// key's rank in that bitmap as its group number. The distinct codes of a key are a bit mask.
// Results leave in key order.
class RangeTable {
 public:
  static constexpr uint32_t kMaxCodeCount = 256;
  static constexpr size_t kMaxSumCount = 8;

  // Returns whether the runs of `keys` are long and dense enough for this table.
  static bool has_suitable_runs(std::span<const int64_t> keys);

  // Precondition: `sum_count` <= kMaxSumCount, and is 0 if the rows have codes.
  explicit RangeTable(size_t sum_count);
  ~RangeTable();

  // `codes` is null or has one element per row, below `code_count`. Adds nothing and returns false
  // if DenseFormat refuses `results`, or if too many rows so far were unordered or far apart.
  [[nodiscard]] bool try_add_batch(const Batch& results, const uint32_t* codes,
                                   uint32_t code_count);
  // Replaces the buffered rows by one per group, and returns their count.
  uint64_t merge_runs();
  // Removes the groups with the lowest keys, at most `max_row_count`. Returns false if there are
  // none; only then can rows be added again.
  bool take_results(CodedResults& output, uint32_t max_row_count);

  [[nodiscard]] uint64_t get_buffered_row_count() const { return work_.row_count; }
  // Excludes the arrays of a window, which are about as large as a few batches.
  [[nodiscard]] size_t get_byte_count() const { return work_.byte_count; }

 private:
  struct Chunk;

  // The unread rows of one ascending part of a chunk.
  struct Run {
    int64_t next_key;
    uint32_t begin_row;
    uint32_t end_row;
    std::shared_ptr<const Chunk> chunk;
  };

  // The rows of one run in one window.
  struct Slice {
    const Chunk* chunk;
    uint32_t begin_row;
    uint32_t end_row;
  };

  // The cost of the buffered rows.
  struct Work {
    uint64_t row_count = 0;
    uint64_t unordered_row_count = 0;
    // An upper bound of the pairs of a run and a window that overlap.
    uint64_t slice_count = 0;
    IntegerRange key_range{INT64_MAX, INT64_MIN};
    size_t byte_count = 0;
  };

  [[nodiscard]] size_t get_words_per_group() const;
  [[nodiscard]] bool is_affordable(const Work& work) const;
  // Appends one run per element of `last_rows` to `runs`, and returns their size.
  static size_t store_runs(const Batch& results, const uint32_t* codes, int64_t min_key,
                           std::span<const uint32_t> last_rows, std::vector<Run>& runs);

  // The steps of merge_next_window(), for the window from `first_key`. Its groups start at row
  // `first_group` of `output_columns_`.
  // Sets the bits of the run's keys in the window, and returns the end of their rows.
  uint32_t mark_keys(const Run& run, int64_t first_key);
  // Marks the keys of all runs, and removes their rows from the runs.
  std::vector<Slice> take_slices(int64_t first_key);
  // Sets `first_ranks_`, appends the marked keys to the output, and returns their count.
  uint32_t rank_keys(std::span<const uint32_t> word_indexes, int64_t first_key);
  void add_slice(const Slice& slice, int64_t first_key, size_t first_group);
  // Replaces each output key by one row per code.
  void expand_code_masks(size_t first_group);
  void merge_next_window();

  const size_t sum_count_;
  uint32_t code_count_ = 0;
  DenseFormat format_;
  Work work_;
  // While results are read, the runs that no window has reached, by descending first key.
  std::vector<Run> runs_;
  std::vector<Run> active_runs_;
  bool is_reading_ = false;

  // The number of possible keys in a window.
  uint32_t window_size_;
  // One bit per possible key; all 0 between windows.
  PooledVector<uint64_t> key_bitmap_;
  std::vector<uint32_t> used_word_indexes_;
  // By used word of `key_bitmap_`: the number of keys in the earlier words.
  UninitializedVector<uint32_t> first_ranks_;
  // By rank: one bit per code.
  UninitializedVector<uint64_t> code_masks_;

  // Merged groups. Those before `output_offset_` have been taken.
  std::vector<UninitializedVector<int64_t>> output_columns_;
  UninitializedVector<uint32_t> output_codes_;
  size_t output_offset_ = 0;
};

}  // namespace mpp

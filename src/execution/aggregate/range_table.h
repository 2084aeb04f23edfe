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
// Rows are buffered in their order. They are merged one window of keys at a time: every run adds
// its rows in that window to arrays that the key indexes directly, and whose used cache lines fit
// the L2 cache. The distinct codes of a key are a bit mask. Results leave in key order.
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
  // Excludes the arrays of a window, at most 4 MB, which exist only during a merge.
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

  // The cost of the buffered rows.
  struct Work {
    uint64_t row_count = 0;
    uint64_t unordered_row_count = 0;
    // An upper bound of the pairs of a run and a window that overlap.
    uint64_t slice_count = 0;
    IntegerRange key_range{INT64_MAX, INT64_MIN};
    size_t byte_count = 0;
  };

  [[nodiscard]] size_t get_words_per_slot() const;
  [[nodiscard]] uint32_t get_max_window_size() const;
  [[nodiscard]] bool is_affordable(const Work& work) const;
  // Appends one run per element of `last_rows` to `runs`, and returns their size.
  static size_t store_runs(const Batch& results, const uint32_t* codes, int64_t min_key,
                           std::span<const uint32_t> last_rows, std::vector<Run>& runs);
  void start_reading();
  // Adds the rows of `run` in the window from `first_key` to the arrays, and removes them.
  void add_slice(Run& run, int64_t first_key);
  void merge_next_window();
  // Moves the groups from the arrays to `output_columns_` and `output_codes_`.
  void empty_window(int64_t first_key);

  const size_t sum_count_;
  uint32_t code_count_ = 0;
  DenseFormat format_;
  Work work_;
  // While results are read, the runs that no window has reached, by descending first key.
  std::vector<Run> runs_;
  std::vector<Run> active_runs_;
  bool is_reading_ = false;

  // The number of keys, and so of slots, in a window.
  uint32_t window_size_;
  // One bit per slot. This and `slot_words_` are all 0 between windows.
  PooledVector<uint64_t> used_slots_;
  // By slot: the sums, or one bit per code.
  PooledVector<uint64_t> slot_words_;

  // Merged groups. Those before `output_offset_` have been taken.
  std::vector<UninitializedVector<int64_t>> output_columns_;
  UninitializedVector<uint32_t> output_codes_;
  size_t output_offset_ = 0;
};

}  // namespace mpp

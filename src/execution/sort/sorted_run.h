#pragma once

#include <memory>
#include <span>
#include <vector>

#include "execution/memory_budget.h"
#include "execution/sort/row_order.h"
#include "execution/spill_file.h"

namespace mpp {

// Batches of runs are limited to about this size, which bounds the memory of a merge.
inline constexpr size_t kRunBatchByteCount = size_t{128} << 10;
// Each column of a batch has a fixed cost, which a batch of very many columns must also repay.
constexpr size_t get_run_batch_bytes(size_t column_count) {
  return std::max(kRunBatchByteCount, column_count << 10);
}
// A merge holds up to one and a half batches per run, and a sorted copy of them.
inline constexpr size_t kMergeBatchesPerRun = 3;
inline constexpr size_t kMergeBytesPerRun = kMergeBatchesPerRun * kRunBatchByteCount;

// Rows in sorted order, which are read once.
class SortedRun {
 public:
  virtual ~SortedRun() = default;
  // Returns false at the end. The batch has rows.
  virtual bool read_batch(Batch& batch) = 0;
};

// Returns the rows of `rows` at `row_indexes`. They count against `budget` until all are read.
std::unique_ptr<SortedRun> make_memory_run(Batch rows, std::vector<uint32_t> row_indexes,
                                           MemoryBudget& budget);
std::unique_ptr<SortedRun> make_spilled_run(std::unique_ptr<SpillFile> file);
// Holds one batch of each input, and reads at most one more from each per call. `order` outlives
// the run.
std::unique_ptr<SortedRun> make_merged_run(std::vector<std::unique_ptr<SortedRun>> inputs,
                                           std::span<const OrderColumn> order);

}  // namespace mpp

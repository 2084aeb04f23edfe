#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "common/mutex.h"
#include "execution/operator.h"
#include "execution/sort/sorted_run.h"

namespace mpp {

// Sorts the output of the child of a plan node. Each writer produces sorted runs, in memory while
// the budget allows and otherwise on disk; one reader merges them.
class ExternalSorter {
 public:
  // Keeps the keys and those of `needed_columns` that the child emits.
  ExternalSorter(const OperatorContext& context, std::span<const SortKey> keys,
                 std::span<const ColumnId> needed_columns, std::optional<int64_t> row_limit);

  // The columns of the sorted batches.
  [[nodiscard]] const std::vector<ColumnId>& get_columns() const { return columns_; }
  std::unique_ptr<SinkWriter> create_writer();
  // Returns false at the end. The batch has no rows after a step of an intermediate merge.
  // Precondition: all writers have finished.
  bool read_batch(Batch& batch);

 private:
  class Writer;

  std::unique_ptr<SortedRun> merge_oldest_runs(size_t run_count) MPP_REQUIRES(runs_mutex_);
  void advance_intermediate_merge() MPP_REQUIRES(runs_mutex_);

  const OperatorContext context_;
  std::vector<ColumnId> columns_;
  std::vector<OrderColumn> order_;
  const uint64_t row_limit_;
  const uint32_t max_run_row_count_;

  Mutex runs_mutex_;
  std::deque<std::unique_ptr<SortedRun>> runs_ ABSL_GUARDED_BY(runs_mutex_);
  size_t merge_bytes_per_run_ ABSL_GUARDED_BY(runs_mutex_) = 0;

  std::unique_ptr<SortedRun> current_merge_;
  // Receives `current_merge_` unless that is the final one.
  std::unique_ptr<SpillFile> intermediate_file_;
  MemoryReservation merge_reservation_;
  uint64_t emitted_row_count_ = 0;
};

}  // namespace mpp

#pragma once

// The rows of a SharedPlan in one process: one slice stores them, and shared scans read them.

#include <memory>
#include <vector>

#include "common/mutex.h"
#include "execution/pipeline/pipeline.h"
#include "execution/spill_file.h"

namespace mpp {

// Thread-safe.
class SharedRows {
 public:
  SharedRows(const QueryContext& query, OperatorCounters& counters);

  // Registers a scan whose slice `wake` resumes. Precondition: no task of the query has run.
  void add_scan(WakeCallback wake);
  // Frees the rows after the last scan.
  void remove_scan();
  [[nodiscard]] bool has_scans() const { return scan_count_ > 0; }

  // Never blocks: rows beyond the memory budget go to a file.
  void add_batch(Batch batch);
  void finish();
  // Returns kBlocked before finish(), and kFinished if `batch_index` is past the last batch.
  ReadResult read_batch(size_t batch_index, Batch& batch);
  [[nodiscard]] bool is_finished() const { return is_finished_; }

 private:
  const SpillDirectory& spill_directory_;
  OperatorCounters& counters_;
  std::vector<WakeCallback> wake_callbacks_;
  std::atomic<size_t> scan_count_ = 0;
  std::atomic<bool> is_finished_ = false;

  // Also guards `batches_` and `file_` until `is_finished_` is set. Scans then read them freely.
  Mutex mutex_;
  MemoryReservation reservation_ ABSL_GUARDED_BY(mutex_);
  std::vector<Batch> batches_;
  std::unique_ptr<SpillFile> file_;
};

// The root of the slice that runs shared plan `plan_index`. All its pipelines have a sink.
std::unique_ptr<PhysicalOperator> make_shared_rows_writer(const SliceContext& slice,
                                                          uint32_t plan_index);
std::unique_ptr<PhysicalOperator> make_shared_scan(const SliceContext& slice, const PlanNode& node,
                                                   InputRequirements requirements);
// Returns the rows that `node` reads as a shared scan or as the difference of a scan, or null.
SharedRows* find_scanned_rows(const QueryContext& query, const PlanNode& node);
// Declares that the scan will read nothing. Replaces the creation of its operator.
void close_shared_scan(const SliceContext& slice, const PlanNode& node);

}  // namespace mpp

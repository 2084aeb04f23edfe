#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <vector>

#include "common/batch_limiter.h"
#include "execution/containers/spillable_batch.h"
#include "execution/pipeline/blocked_task_memory.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {

using TaskClock = std::chrono::steady_clock;

enum class TaskResult { kYielded, kBlocked, kFinished };

// One resumable thread of control through a pipeline. Everything that it refers to outlives it.
class PipelineTask {
 public:
  // `is_stopped` is shared by the pipeline's tasks, and set when its source is no longer needed.
  PipelineTask(const SliceContext& slice, const Pipeline& pipeline, std::atomic<bool>& is_stopped);

  // Processes batches until `deadline` or until the query is cancelled.
  TaskResult run(TaskClock::time_point deadline);
  // Moves the rows of a blocked task to temporary files.
  void spill_rows();
  // Returns false once the source has no more rows for this task.
  [[nodiscard]] bool is_reading() const { return reader_ != nullptr; }

 private:
  // Rows that wait for a transform, or for the sink if `stage_index` is the number of transforms.
  struct PendingInput {
    size_t stage_index;
    SpillableBatch rows;
    // The transform has seen the batch, and has more output for it.
    bool is_resumed = false;
  };

  TaskResult process_batches(TaskClock::time_point deadline);
  // Charges the rows of a blocked task to the budget.
  void reserve_held_rows();
  void push_batch(size_t stage_index, Batch batch, bool is_resumed = false);
  // Cuts `batch` to kMaxBatchStringBytes, and queues the other rows.
  void limit_batch(size_t stage_index, Batch& batch);
  void record_step(size_t step_index, uint32_t row_count);
  void stop_pipeline();
  void flush_next_stage();

  const SliceContext& slice_;
  const Pipeline& pipeline_;
  std::atomic<bool>& is_stopped_;
  // Null after the last batch.
  std::unique_ptr<SourceReader> reader_;
  std::vector<std::unique_ptr<Transform>> stages_;
  std::unique_ptr<PipelineWriter> writer_;
  // For each transform and the sink.
  std::vector<BatchLimiter> limiters_;
  // A stack, with ascending stage indexes.
  std::vector<PendingInput> pending_inputs_;
  BlockedTaskMemory blocked_memory_;
  // By step; not yet added to the shared counters.
  std::vector<uint64_t> row_counts_;
  TaskClock::time_point step_start_;
  size_t flushed_stage_count_ = 0;
  bool is_writer_finished_ = false;
};

}  // namespace mpp

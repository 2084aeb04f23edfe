#pragma once

#include <atomic>
#include <chrono>
#include <memory>
#include <vector>

#include "execution/runtime/pipeline.h"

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

 private:
  struct Stage {
    std::unique_ptr<Transform> transform;
    Batch input;
  };

  TaskResult process_batches(TaskClock::time_point deadline);
  void push_batch(size_t stage_index, Batch batch);
  void record_step(size_t step_index, uint32_t row_count);
  void stop_pipeline();
  void flush_next_stage();

  const SliceContext& slice_;
  const Pipeline& pipeline_;
  std::atomic<bool>& is_stopped_;
  // Null after the last batch.
  std::unique_ptr<SourceReader> reader_;
  std::vector<Stage> stages_;
  std::unique_ptr<PipelineWriter> writer_;
  // Ascending indexes of the stages that have more output for their input.
  std::vector<size_t> pending_stages_;
  // By step; not yet added to the shared counters.
  std::vector<uint64_t> row_counts_;
  TaskClock::time_point step_start_;
  size_t flushed_stage_count_ = 0;
  bool is_writer_finished_ = false;
};

}  // namespace mpp

#include "execution/runtime/pipeline_task.h"

#include <utility>

#include "execution/long_computation.h"
#include "execution/runtime/executor_pool.h"

namespace mpp {
namespace {

// Twice the size of the messages while BlockedTaskMemory is exhausted.
constexpr size_t kMaxRetainedBytes = size_t{256} << 10;

}  // namespace

PipelineTask::PipelineTask(const SliceContext& slice, const Pipeline& pipeline,
                           std::atomic<bool>& is_stopped)
    : slice_(slice),
      pipeline_(pipeline),
      is_stopped_(is_stopped),
      reader_(pipeline.source->create_reader()),
      writer_(pipeline.create_writer()),
      limiters_(pipeline.transform_factories.size() + 1),
      blocked_memory_(*slice.query.environment.memory_budget),
      row_counts_(pipeline.steps.size()) {
  if (BlockConsumer* consumer = writer_->get_block_consumer())
    reader_->set_block_consumer(*consumer);
  stages_.reserve(pipeline.transform_factories.size());
  for (const auto& create_transform : pipeline.transform_factories) {
    stages_.push_back(create_transform());
  }
}

TaskResult PipelineTask::run(TaskClock::time_point deadline) {
  if (slice_.query.environment.is_timed) step_start_ = TaskClock::now();
  const CancellationScope cancellation(slice_.query.evaluation.is_cancelled);
  blocked_memory_.release();
  const TaskResult result = process_batches(deadline);
  if (result == TaskResult::kBlocked) reserve_held_rows();
  // Hundreds of queries can stall before any of them counts as idle.
  if (blocked_memory_.get_byte_count() > kMaxRetainedBytes &&
      BlockedTaskMemory::is_exhausted(*slice_.query.environment.memory_budget))
    spill_rows();
  for (size_t step_index = 0; step_index < row_counts_.size(); ++step_index) {
    const uint64_t row_count = std::exchange(row_counts_[step_index], 0);
    for (auto* owner : pipeline_.steps[step_index].row_owners) owner->row_count += row_count;
  }
  return result;
}

TaskResult PipelineTask::process_batches(TaskClock::time_point deadline) {
  const size_t sink_step_index = stages_.size() + 1;
  do {
    const SinkState sink_state = writer_->flush();
    record_step(sink_step_index, 0);
    if (sink_state == SinkState::kBlocked) return TaskResult::kBlocked;
    if (is_writer_finished_) return TaskResult::kFinished;

    if (!pending_inputs_.empty()) {
      PendingInput input = std::move(pending_inputs_.back());
      pending_inputs_.pop_back();
      push_batch(input.stage_index, input.rows.take_rows(), input.is_resumed);
      continue;
    }
    if (!reader_) {
      flush_next_stage();
      continue;
    }
    Batch batch;
    const ReadResult result = is_stopped_ ? ReadResult::kFinished : reader_->read(batch);
    record_step(0, result == ReadResult::kBatch ? batch.row_count : 0);
    if (result == ReadResult::kBlocked) return TaskResult::kBlocked;
    if (result == ReadResult::kBatch) {
      push_batch(0, std::move(batch));
    } else {
      reader_.reset();
    }
  } while (!slice_.query.evaluation.is_cancelled.load(std::memory_order_relaxed) &&
           !has_time_slice_ended(deadline));
  return TaskResult::kYielded;
}

void PipelineTask::limit_batch(size_t stage_index, Batch& batch) {
  const uint32_t row_count = limiters_[stage_index].count_fitting_rows(batch);
  if (row_count == batch.row_count) return;
  pending_inputs_.push_back(
      {stage_index, SpillableBatch(slice_rows(batch, row_count, batch.row_count - row_count))});
  batch = slice_rows(batch, 0, row_count);
}

void PipelineTask::reserve_held_rows() {
  size_t byte_count = writer_->count_held_bytes() + (reader_ ? reader_->count_held_bytes() : 0);
  for (const PendingInput& input : pending_inputs_) byte_count += input.rows.get_memory_bytes();
  blocked_memory_.resize(byte_count);
}

void PipelineTask::spill_rows() {
  const SpillDirectory& directory = slice_.query.spill_directory;
  if (reader_) reader_->spill_rows(directory);
  for (PendingInput& input : pending_inputs_) {
    if (!input.is_resumed || stages_[input.stage_index]->accepts_copied_input())
      input.rows.spill_rows(directory);
  }
  writer_->spill_rows(directory);
  reserve_held_rows();
}

void PipelineTask::push_batch(size_t stage_index, Batch batch, bool is_resumed) {
  for (; stage_index < stages_.size() && batch.row_count > 0; ++stage_index) {
    if (!std::exchange(is_resumed, false)) limit_batch(stage_index, batch);
    Batch output;
    const TransformResult result = stages_[stage_index]->transform(batch, output);
    record_step(stage_index + 1, output.row_count);
    if (result == TransformResult::kHasMoreOutput) {
      pending_inputs_.push_back({stage_index, SpillableBatch(std::move(batch)), true});
    } else if (result == TransformResult::kFinished) {
      pending_inputs_.clear();
      flushed_stage_count_ = std::max(flushed_stage_count_, stage_index + 1);
      stop_pipeline();
    }
    batch = std::move(output);
  }
  if (batch.row_count == 0) return;
  limit_batch(stage_index, batch);
  writer_->write(std::move(batch));
  record_step(stages_.size() + 1, 0);
}

void PipelineTask::record_step(size_t step_index, uint32_t row_count) {
  row_counts_[step_index] += row_count;
  if (!slice_.query.environment.is_timed) return;
  const TaskClock::time_point start = std::exchange(step_start_, TaskClock::now());
  pipeline_.steps[step_index].time_owner->nanoseconds +=
      std::chrono::nanoseconds(step_start_ - start).count();
}

void PipelineTask::stop_pipeline() {
  // Other tasks may be blocked on a source that has nothing more to report.
  if (!is_stopped_.exchange(true)) slice_.wake();
}

void PipelineTask::flush_next_stage() {
  while (flushed_stage_count_ < stages_.size()) {
    Batch output;
    const size_t stage_index = flushed_stage_count_;
    const bool has_more_output = stages_[stage_index]->flush(output);
    record_step(stage_index + 1, output.row_count);
    if (!has_more_output) ++flushed_stage_count_;
    if (has_more_output || output.row_count > 0)
      return push_batch(stage_index + 1, std::move(output));
  }
  is_writer_finished_ = true;
  writer_->finish();
  record_step(stages_.size() + 1, 0);
}

}  // namespace mpp

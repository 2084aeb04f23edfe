#pragma once

#include <deque>
#include <exception>
#include <functional>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "execution/pipeline/pipeline.h"
#include "execution/runtime/pipeline_task.h"

namespace mpp {

// The slices of one query in one process. Owns no thread: any number of threads may call
// run_tasks() concurrently. Thread-safe.
class QueryRuntime : public std::enable_shared_from_this<QueryRuntime> {
 public:
  // Called with no lock held.
  struct Callbacks {
    // run_tasks() has work to do. Not called for the initial work.
    std::function<void()> on_ready;
    // Called once, from run_tasks(), after all operators are destroyed. The error is null on
    // success.
    std::function<void(const QueryRuntime&, const std::exception_ptr&)> on_finished;
    // Set only in the session: the sink of the plan's root.
    std::function<std::unique_ptr<PipelineWriter>()> create_root_writer;
  };

  // A pipeline runs as at most `max_task_count` tasks. Precondition: the plan is valid.
  static std::shared_ptr<QueryRuntime> create(std::shared_ptr<const QueryPlan> plan,
                                              QueryEnvironment environment, size_t max_task_count,
                                              Callbacks callbacks);
  ~QueryRuntime();

  // Runs ready tasks until `deadline` or until none is left. Returns whether a task is ready.
  bool run_tasks(TaskClock::time_point deadline);
  // Ends the query with `error` at the next batch boundary, unless it has already ended or failed.
  void cancel(std::exception_ptr error);
  void wake_slices();
  // Spills the rows of the slices, local queues and inbound streams that have been idle since the
  // previous call. A failure cancels the query. The caller must then call run_tasks().
  void spill_idle_rows();

  [[nodiscard]] std::vector<OperatorStatistics> get_statistics() const;

 private:
  struct Slice;
  // Without a task, it starts the slice's next pipeline.
  struct WorkItem {
    Slice* slice = nullptr;
    PipelineTask* task = nullptr;
    // In ready_items_: the task spills its rows if it stays blocked. Otherwise: it has done so.
    bool spills_rows = false;
  };

  QueryRuntime(size_t max_task_count, Callbacks callbacks);
  Slice& add_slice(const PlanNode& node);
  void add_shared_slices();
  void add_slices(const PlanNode& node, Slice* enclosing_slice);
  void wake_slice(Slice& slice);
  void request_task_spills(Slice& slice) MPP_REQUIRES(mutex_);
  TaskResult run_item(WorkItem item, TaskClock::time_point deadline,
                      std::optional<SendBatch>& send_batch) ABSL_LOCKS_EXCLUDED(mutex_);
  TaskResult run_task(Slice& slice, PipelineTask& task, TaskClock::time_point deadline);
  // Adds tasks if more threads have become available. Called by an unfinished task of `slice`.
  void grow_pipeline(Slice& slice, TaskClock::duration added_run_time) ABSL_LOCKS_EXCLUDED(mutex_);
  void queue_tasks(Slice& slice, size_t first_index) MPP_REQUIRES(mutex_);
  // Queues what follows from the item's `result`. `wake_count` is the slice's before the item ran.
  void finish_item(WorkItem item, TaskResult result, uint64_t wake_count) MPP_REQUIRES(mutex_);
  void start_next_pipeline(Slice& slice);
  void destroy_operators();

  QueryContext context_;
  const Callbacks callbacks_;
  std::vector<std::unique_ptr<Slice>> slices_;

  Mutex mutex_;
  std::deque<WorkItem> ready_items_ ABSL_GUARDED_BY(mutex_);
  size_t running_item_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t unfinished_slice_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::exception_ptr error_ ABSL_GUARDED_BY(mutex_);
  bool is_finished_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace mpp

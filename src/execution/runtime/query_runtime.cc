#include "execution/runtime/query_runtime.h"

#include <absl/strings/numbers.h>
#include <algorithm>

#include "execution/containers/payload_spill.h"
#include "execution/exchange/exchange.h"
#include "execution/exchange/local_queue.h"
#include "execution/exchange/remote_filter.h"
#include "execution/exchange/summary_exchange.h"
#include "execution/operators/shared_rows.h"
#include "execution/runtime/executor_pool.h"
#include "execution/time_slice.h"

namespace mpp {
namespace {

// Each task has its own tables and buffers, which must be merged later. A pipeline therefore gets
// only as many tasks as threads are available to it; see journal/large-nodes.md.
constexpr TaskClock::duration kGrowthCheckInterval = std::chrono::milliseconds(1);
// A running pipeline gets at most one task for this much of its run time.
constexpr TaskClock::duration kMinRunTimePerTask = std::chrono::microseconds(250);
// It gets at least one task for this much, so that the JobQueue decides a long query's share.
constexpr TaskClock::duration kMaxRunTimePerTask = std::chrono::milliseconds(200);

class RootOperator final : public PhysicalOperator {
 public:
  RootOperator(const SliceContext& slice, const PlanNode& node,
               std::function<std::unique_ptr<PipelineWriter>()> create_writer)
      : counters_(slice.get_counters(node)),
        input_(slice, node),
        create_writer_(std::move(create_writer)) {
    input_.open({node.output_columns});
  }

  std::optional<Pipeline> get_next_pipeline() override {
    std::optional<Pipeline> pipeline = input_.get_next_pipeline();
    if (pipeline && !pipeline->has_sink()) set_sink(*pipeline, counters_, create_writer_);
    return pipeline;
  }

 private:
  PlanNodeCounters& counters_;
  PlanInput input_;
  std::function<std::unique_ptr<PipelineWriter>()> create_writer_;
};

SpillDirectory make_spill_directory(const QueryEnvironment& environment) {
  // The value -1, which means no limit, does not parse.
  uint64_t limit_kb = 0;
  const bool has_limit =
      absl::SimpleAtoi(get_setting(environment.settings, "temp_file_limit"), &limit_kb);
  return {environment.spill_directory, has_limit ? limit_kb << 10 : UINT64_MAX};
}

}  // namespace

struct QueryRuntime::Slice {
  SliceContext context;
  // The exchange that this slice sends, or the root of the plan or of a shared plan.
  const PlanNode& node;
  bool is_root = false;
  bool is_summary_exchange = false;
  std::optional<uint32_t> shared_plan_index;
  // These belong to the thread that starts the next pipeline, when the slice has no task.
  std::unique_ptr<PhysicalOperator> root_operator;
  // The root operator, if the slice sends an exchange.
  const ExchangeSender* sender = nullptr;
  std::optional<Pipeline> pipeline;
  std::atomic<bool> is_stopped = false;
  size_t max_task_count = 0;
  // While tasks run, `tasks` and `run_time` belong to the thread that holds `growth_mutex`.
  std::vector<std::unique_ptr<PipelineTask>> tasks;
  TaskClock::duration run_time{};
  Mutex growth_mutex;
  // Whether the pipeline may get further tasks.
  std::atomic<bool> can_grow = false;

  // These are guarded by mutex_.
  size_t unfinished_task_count = 0;
  std::vector<WorkItem> blocked_tasks;
  // A task that blocks is suspended only if no wake-up has arrived since it was resumed.
  uint64_t wake_count = 0;
  // At the last call of spill_idle_rows().
  std::optional<uint64_t> idle_wake_count;

  // Adds tasks until there are `task_count`, or max_task_count if that is less.
  void create_tasks(size_t task_count) {
    while (tasks.size() < std::min(task_count, max_task_count)) {
      tasks.push_back(std::make_unique<PipelineTask>(context, *pipeline, is_stopped));
    }
    if (tasks.size() == max_task_count) can_grow = false;
  }

  void destroy_pipeline() {
    tasks.clear();
    pipeline.reset();
  }
};

QueryRuntime::QueryRuntime(size_t max_task_count, Callbacks callbacks)
    : context_{.max_task_count = max_task_count}, callbacks_(std::move(callbacks)) {}

std::shared_ptr<QueryRuntime> QueryRuntime::create(std::shared_ptr<const QueryPlan> plan,
                                                   QueryEnvironment environment,
                                                   size_t max_task_count, Callbacks callbacks) {
  const std::shared_ptr<QueryRuntime> runtime(
      new QueryRuntime(max_task_count, std::move(callbacks)));
  QueryContext& context = runtime->context_;
  context.plan = std::move(plan);
  context.environment = std::move(environment);
  context.evaluation.postgres_evaluator = context.environment.postgres_evaluator;
  context.evaluation.settings = context.environment.settings;
  context.evaluation.max_value_bytes =
      get_max_value_bytes(context.environment.memory_budget->get_root_limit_bytes());
  context.spill_directory = make_spill_directory(context.environment);
  plan_remote_filters(context);

  runtime->add_shared_slices();
  Slice* root_slice = nullptr;
  if (runtime->callbacks_.create_root_writer) {
    root_slice = &runtime->add_slice(context.plan->root);
    root_slice->is_root = true;
  }
  runtime->add_slices(context.plan->root, root_slice);
  context.summaries = SummaryExchange::create(context);
  if (context.summaries) {
    Slice& slice = runtime->add_slice(context.plan->root);
    slice.is_summary_exchange = true;
    context.summaries->add_difference_scans(slice.context);
  }
  return runtime;
}

QueryRuntime::~QueryRuntime() { destroy_operators(); }

QueryRuntime::Slice& QueryRuntime::add_slice(const PlanNode& node) {
  Slice& slice = *slices_.emplace_back(new Slice{.context = {context_}, .node = node});
  slice.context.wake = [weak_runtime = weak_from_this(), &slice] {
    if (const auto runtime = weak_runtime.lock()) runtime->wake_slice(slice);
  };
  const MutexLock lock(mutex_);
  // The plan is visited top-down, so producers end up before their consumers.
  ready_items_.push_front({&slice});
  ++unfinished_slice_count_;
  return slice;
}

void QueryRuntime::add_shared_slices() {
  const QueryEnvironment& environment = context_.environment;
  for (uint32_t index = 0; index < context_.plan->shared_plans.size(); ++index) {
    const SharedPlan& shared = context_.plan->shared_plans[index];
    Slice* slice = nullptr;
    if (std::ranges::count(shared.processes, environment.node_index) > 0) {
      slice = &add_slice(shared.root);
      slice->shared_plan_index = index;
      context_.shared_rows[index] =
          std::make_shared<SharedRows>(context_, context_.counters[shared.root.id]);
    }
    add_slices(shared.root, slice);
  }
}

// `enclosing_slice` is null if the slice that contains `node` does not run in this process.
void QueryRuntime::add_slices(const PlanNode& node, Slice* enclosing_slice) {
  Slice* child_slice = enclosing_slice;
  if (const auto* exchange = std::get_if<ExchangeOperator>(&node.operation)) {
    const NodeIndex node_index = context_.environment.node_index;
    const bool is_sender =
        std::ranges::count(exchange->senders, node_index) > 0 && !is_read_from_cache(node);
    child_slice = is_sender ? &add_slice(node) : nullptr;
    if (is_sender && std::ranges::count(get_receivers(*exchange, node_index), node_index) > 0) {
      context_.local_queues[node.id] =
          std::make_shared<LocalQueue>(child_slice->context.wake, enclosing_slice->context.wake,
                                       *context_.environment.memory_budget);
    }
  }
  if (enclosing_slice != nullptr && find_scanned_plan_index(node)) {
    find_scanned_rows(context_, node)->add_scan(enclosing_slice->context.wake);
  }
  if (enclosing_slice != nullptr || child_slice != nullptr) context_.counters[node.id];
  for (const PlanNode& child : node.children) add_slices(child, child_slice);
}

void QueryRuntime::wake_slice(Slice& slice) {
  {
    const MutexLock lock(mutex_);
    ++slice.wake_count;
    if (slice.blocked_tasks.empty()) return;
    for (const WorkItem& item : slice.blocked_tasks) ready_items_.push_back({&slice, item.task});
    slice.blocked_tasks.clear();
  }
  if (callbacks_.on_ready) callbacks_.on_ready();
}

void QueryRuntime::wake_slices() {
  for (const auto& slice : slices_) wake_slice(*slice);
}

void QueryRuntime::request_task_spills(Slice& slice) {
  if (std::exchange(slice.idle_wake_count, slice.wake_count) != slice.wake_count) return;
  for (const WorkItem& item : slice.blocked_tasks) {
    if (!item.spills_rows) ready_items_.push_back({&slice, item.task, true});
  }
  std::erase_if(slice.blocked_tasks, [](const WorkItem& item) { return !item.spills_rows; });
}

void QueryRuntime::spill_idle_rows() {
  {
    const MutexLock lock(mutex_);
    if (error_ || is_finished_) return;
    // Keeps the operators from being destroyed.
    ++running_item_count_;
    for (const auto& slice : slices_) request_task_spills(*slice);
  }
  try {
    for (const auto& [plan_node_id, queue] : context_.local_queues)
      queue->spill_idle_batches(context_.spill_directory);
    const auto spill = std::make_shared<PayloadSpill>();
    context_.environment.streams->evict_idle_payloads(
        context_.environment.query_id, std::bind_front(&PayloadSpill::add_payload, spill));
    spill->write_file(context_.spill_directory);
  } catch (...) {
    cancel(std::current_exception());
  }
  const MutexLock lock(mutex_);
  --running_item_count_;
}

void QueryRuntime::cancel(std::exception_ptr error) {
  {
    const MutexLock lock(mutex_);
    if (error_ || is_finished_) return;
    error_ = std::move(error);
    context_.evaluation.is_cancelled = true;
  }
  if (callbacks_.on_ready) callbacks_.on_ready();
}

bool QueryRuntime::run_tasks(TaskClock::time_point deadline) {
  // A slice's last rows, its end markers and the query's result then share one write per peer.
  std::optional<SendBatch> send_batch;
  MutexLock lock(mutex_);
  while (!error_ && !ready_items_.empty()) {
    const WorkItem item = ready_items_.front();
    ready_items_.pop_front();
    const uint64_t wake_count = item.slice->wake_count;
    const bool has_work_for_other_threads = !ready_items_.empty() && context_.max_task_count > 1;
    ++running_item_count_;
    lock.unlock();
    if (has_work_for_other_threads) callbacks_.on_ready();
    TaskResult result = TaskResult::kFinished;
    std::exception_ptr error;
    try {
      result = run_item(item, deadline, send_batch);
    } catch (...) {
      error = std::current_exception();
    }
    lock.lock();
    --running_item_count_;
    if (error) {
      if (!error_) error_ = std::move(error);
      context_.evaluation.is_cancelled = true;
    } else {
      finish_item(item, result, wake_count);
    }
    if (has_time_slice_ended(deadline)) break;
  }
  if (!error_ && unfinished_slice_count_ > 0) return !ready_items_.empty();
  if (is_finished_ || running_item_count_ > 0) return false;
  is_finished_ = true;
  const std::exception_ptr error = error_;
  lock.unlock();
  destroy_operators();
  callbacks_.on_finished(*this, error);
  return false;
}

TaskResult QueryRuntime::run_item(WorkItem item, TaskClock::time_point deadline,
                                  std::optional<SendBatch>& send_batch) {
  Slice& slice = *item.slice;
  if (slice.sender == nullptr || !slice.sender->is_input_finished()) {
    send_batch.reset();
  } else if (!send_batch) {
    send_batch.emplace();
  }
  if (item.task == nullptr) {
    start_next_pipeline(slice);
  } else if (slice.sender == nullptr || !slice.sender->is_closed()) {
    const TaskResult result = run_task(slice, *item.task, deadline);
    if (result == TaskResult::kBlocked && item.spills_rows) item.task->spill_rows();
    return result;
  } else {
    slice.context.wake();
  }
  return TaskResult::kFinished;
}

TaskResult QueryRuntime::run_task(Slice& slice, PipelineTask& task,
                                  TaskClock::time_point deadline) {
  while (slice.can_grow) {
    const TaskClock::time_point start_time = TaskClock::now();
    const TaskResult result = task.run(std::min(deadline, start_time + kGrowthCheckInterval));
    const TaskClock::time_point end_time = TaskClock::now();
    if (context_.evaluation.is_cancelled) return result;
    if (task.is_reading()) {
      grow_pipeline(slice, end_time - start_time);
    } else {
      slice.can_grow = false;
    }
    if (result != TaskResult::kYielded || has_time_slice_ended(deadline)) return result;
  }
  return task.run(deadline);
}

void QueryRuntime::grow_pipeline(Slice& slice, TaskClock::duration added_run_time) {
  {
    const MutexLock growth_lock(slice.growth_mutex);
    slice.run_time += added_run_time;
    const size_t old_count = slice.tasks.size();
    slice.create_tasks(std::clamp<size_t>(count_available_threads(old_count),
                                          slice.run_time / kMaxRunTimePerTask,
                                          slice.run_time / kMinRunTimePerTask));
    if (slice.tasks.size() == old_count) return;
    const MutexLock lock(mutex_);
    queue_tasks(slice, old_count);
  }
  callbacks_.on_ready();
}

void QueryRuntime::queue_tasks(Slice& slice, size_t first_index) {
  for (const auto& task : std::span(slice.tasks).subspan(first_index)) {
    ready_items_.push_front({&slice, task.get()});
    ++slice.unfinished_task_count;
  }
}

void QueryRuntime::finish_item(WorkItem item, TaskResult result, uint64_t wake_count) {
  Slice& slice = *item.slice;
  if (item.task == nullptr) {
    queue_tasks(slice, 0);
    if (slice.tasks.empty()) --unfinished_slice_count_;
  } else if (result == TaskResult::kFinished) {
    if (--slice.unfinished_task_count == 0) ready_items_.push_front({&slice});
  } else if (result == TaskResult::kBlocked && slice.wake_count == wake_count) {
    slice.blocked_tasks.push_back(item);
  } else {
    ready_items_.push_back({&slice, item.task});
  }
}

void QueryRuntime::start_next_pipeline(Slice& slice) {
  slice.destroy_pipeline();
  if (!slice.root_operator && slice.is_root) {
    slice.root_operator =
        std::make_unique<RootOperator>(slice.context, slice.node, callbacks_.create_root_writer);
  } else if (!slice.root_operator && slice.is_summary_exchange) {
    slice.root_operator = context_.summaries->make_operator(slice.context);
  } else if (!slice.root_operator && slice.shared_plan_index) {
    slice.root_operator = make_shared_rows_writer(slice.context, *slice.shared_plan_index);
  } else if (!slice.root_operator) {
    std::unique_ptr<ExchangeSender> sender = make_exchange_sender(slice.context, slice.node);
    slice.sender = sender.get();
    slice.root_operator = std::move(sender);
  }
  slice.pipeline = slice.root_operator->get_next_pipeline();
  if (!slice.pipeline) {
    slice.root_operator.reset();
    return;
  }
  slice.is_stopped = false;
  slice.run_time = {};
  slice.can_grow = true;
  const size_t reader_count = slice.pipeline->source->get_max_reader_count();
  slice.max_task_count = std::clamp<size_t>(reader_count, 1, context_.max_task_count);
  slice.create_tasks(
      reader_count == SIZE_MAX || slice.max_task_count == 1 ? 1 : count_available_threads());
}

void QueryRuntime::destroy_operators() {
  for (const auto& slice : slices_) {
    slice->destroy_pipeline();
    slice->root_operator.reset();
  }
  context_.local_queues.clear();
  context_.shared_rows.clear();
  context_.summaries.reset();
  context_.cached_broadcasts.clear();
  context_.environment.tables.clear();
}

std::vector<OperatorStatistics> QueryRuntime::get_statistics() const {
  std::vector<OperatorStatistics> statistics;
  for (const auto& [plan_node_id, counters] : context_.counters) {
    statistics.push_back({plan_node_id, counters.row_count, counters.sent_byte_count,
                          counters.spilled_byte_count, counters.scanned_row_group_count,
                          counters.pruned_row_group_count, counters.nanoseconds});
  }
  std::ranges::sort(statistics, {}, &OperatorStatistics::plan_node_id);
  return statistics;
}

}  // namespace mpp

#include <utility>

#include "execution/query_execution.h"
#include "execution/runtime/plan_validation.h"
#include "execution/runtime/query_runtime.h"

namespace mpp {
namespace {

// Bounds the time between the session's checks for interrupts and messages.
constexpr std::chrono::milliseconds kTimeSlice{1};

// Blocks the root slice while the previous batch has not been fetched.
class ResultWriter final : public PipelineWriter {
 public:
  explicit ResultWriter(std::optional<Batch>& result) : result_(result) {}

  void write(Batch batch) override { result_ = std::move(batch); }
  void finish() override {}
  SinkState flush() override { return result_ ? SinkState::kBlocked : SinkState::kReady; }

 private:
  std::optional<Batch>& result_;
};

class SessionExecution final : public RootExecution {
 public:
  SessionExecution(std::shared_ptr<const QueryPlan> plan, QueryEnvironment environment)
      : runtime_(QueryRuntime::create(
            std::move(plan), std::move(environment), 1,
            {.on_finished =
                 [this](const QueryRuntime&, const std::exception_ptr& error) {
                   is_finished_ = true;
                   error_ = error;
                 },
             .create_root_writer = [this] { return std::make_unique<ResultWriter>(result_); }})) {}

  FetchResult fetch(Batch& batch) override {
    const bool is_ready = !is_finished_ && runtime_->run_tasks(TaskClock::now() + kTimeSlice);
    if (error_) std::rethrow_exception(error_);
    if (result_) {
      batch = *std::exchange(result_, std::nullopt);
      runtime_->wake_slices();
      return FetchResult::kBatch;
    }
    if (is_finished_) return FetchResult::kFinished;
    return is_ready ? FetchResult::kYielded : FetchResult::kBlocked;
  }

  [[nodiscard]] std::vector<OperatorStatistics> get_statistics() const override {
    return runtime_->get_statistics();
  }

 private:
  std::optional<Batch> result_;
  std::exception_ptr error_;
  bool is_finished_ = false;
  std::shared_ptr<QueryRuntime> runtime_;
};

}  // namespace

std::unique_ptr<RootExecution> RootExecution::create(std::shared_ptr<const QueryPlan> plan,
                                                     QueryEnvironment environment) {
  validate_plan(*plan, kMaxNodeCount);
  return std::make_unique<SessionExecution>(std::move(plan), std::move(environment));
}

}  // namespace mpp

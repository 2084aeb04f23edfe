#include "datanode/evaluator_pool.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>

#include <algorithm>

#include "common/batch_codec.h"
#include "common/serialization.h"
#include "common/vector_builder.h"
#include "execution/time_slice.h"

namespace mpp {
namespace {

using enum BlockingScope::Accounting;

// An evaluator works in the time slice of the calling thread for this long. The thread then lets
// other queries run, and from then on checks for cancellation at this interval.
constexpr std::chrono::milliseconds kMaxWaitTime = 2 * kEvaluatorTimeSlice;

constexpr std::chrono::seconds kMaxStallTime{15};

struct RowPreempted : std::exception {};

void check_cancellation(const EvaluationContext& context) {
  if (context.is_cancelled) throw Error(sqlstate::kQueryCanceled, "the query was cancelled");
}

}  // namespace

void EvaluatorPool::StallDetector::count_wait(int64_t progress) {
  wait_count_ = std::exchange(progress_, progress) == progress ? wait_count_ + 1 : 0;
  if (wait_count_ * kMaxWaitTime < kMaxStallTime) return;
  // This SQLSTATE makes the session repeat the query on other replicas.
  throw_error(sqlstate::kIoError, "an evaluator process has not run for {} s",
              kMaxStallTime.count());
}

Vector EvaluatorPool::evaluate(const Expression& call, const Batch& arguments,
                               const EvaluationContext& context) {
  VectorBuilder results(call.type.id);
  uint32_t max_row_count = arguments.row_count;
  Evaluation evaluation;
  while (const uint32_t remaining_count = arguments.row_count - results.get_row_count()) {
    yield_time_slice();
    check_cancellation(context);
    const Batch rows =
        slice_rows(arguments, results.get_row_count(), std::min(remaining_count, max_row_count));
    std::optional<EvaluationReply> reply = send_request(call, rows, context, evaluation);
    if (!reply) continue;
    if (auto* error = std::get_if<ErrorInfo>(&*reply)) throw Error(std::move(*error));
    if (std::holds_alternative<RowTooSlow>(*reply)) context.has_slow_rows = true;
    if (!std::holds_alternative<std::string>(*reply)) continue;
    Vector part = decode_batch(std::get<std::string>(*std::exchange(reply, {}))).columns.at(0);
    if (part.row_count == arguments.row_count &&
        (part.physical_type != PhysicalType::kString || part.layout == Layout::kConstant)) {
      return part;
    }
    // The copy counts toward the caller's StringAllocationLimit.
    results.append_vector(part);
    max_row_count = 2 * part.row_count;
  }
  return results.finish();
}

std::optional<EvaluationReply> EvaluatorPool::send_request(const Expression& call,
                                                           const Batch& arguments,
                                                           const EvaluationContext& context,
                                                           Evaluation& evaluation) {
  // The destructor waits until the query is scheduled again. The scope is declared first so that
  // this happens after the evaluator has been released, and a waiting query occupies none.
  std::optional<BlockingScope> blocking_scope;
  const bool is_slow = context.has_slow_rows;
  IdleEvaluators& evaluators = is_slow ? background_evaluators_ : foreground_evaluators_;
  if (is_slow) blocking_scope.emplace(kUncharged);
  std::optional<EvaluatorSocket> connection =
      is_slow ? evaluators.take_connection_in_order(context, evaluation.max_row_time)
              : evaluators.take_connection();
  if (!connection) {
    blocking_scope.emplace(kUncharged);
    evaluators.wait_for_connection(evaluation.stall_detector);
    return std::nullopt;
  }
  EvaluationRequest request{call.text, std::get<std::string>(call.value), context.settings};
  encode_batch(arguments, request.arguments);
  // An exception closes the connection, which cancels the evaluation.
  StallDetector stall_detector;
  std::optional<std::chrono::nanoseconds> start_time;
  std::chrono::nanoseconds last_time{};
  const auto wait = [&](int descriptor, bool is_writing) {
    pollfd events{.fd = descriptor, .events = static_cast<short>(is_writing ? POLLOUT : POLLIN)};
    const bool is_timed_out = poll(&events, 1, kMaxWaitTime.count()) == 0;
    check_cancellation(context);
    if (!is_timed_out) return;
    if (!blocking_scope) blocking_scope.emplace(kCharged);
    const std::chrono::nanoseconds time = connection->get_peer_processor_time();
    if (std::exchange(last_time, time) != time) evaluators.note_progress();
    stall_detector.count_wait(time.count());
    if (!start_time) start_time = time;
    const std::chrono::nanoseconds row_time = time - *start_time;
    if (row_time > evaluation.max_row_time && evaluators.has_shorter_waiter(row_time))
      throw RowPreempted();
  };
  std::optional<std::string> frame;
  try {
    if (connection->send_frame(serialize(request), wait)) frame = connection->receive_frame(wait);
  } catch (const RowPreempted&) {
    evaluation.max_row_time *= 2;
    return std::nullopt;
  }
  if (!frame) throw Error(sqlstate::kConnectionFailure, "an evaluator process exited");
  auto reply = deserialize<EvaluationReply>(*frame);
  if (!std::holds_alternative<EvaluatorOutdated>(reply))
    evaluators.add_connection(std::move(*connection));
  return reply;
}

std::optional<EvaluatorSocket> EvaluatorPool::IdleEvaluators::take_connection() {
  const MutexLock lock(mutex_);
  return pop_connection();
}

std::optional<EvaluatorSocket> EvaluatorPool::IdleEvaluators::pop_connection() {
  while (true) {
    if (connections_.empty()) {
      std::optional<EvaluatorSocket> accepted = listener_.accept_evaluator();
      if (!accepted) return std::nullopt;
      connections_.push_back(std::move(*accepted));
    }
    EvaluatorSocket connection = std::move(connections_.back());
    connections_.pop_back();
    if (!connection.is_peer_closed()) return connection;
  }
}

EvaluatorSocket EvaluatorPool::IdleEvaluators::take_connection_in_order(
    const EvaluationContext& context, std::chrono::nanoseconds max_row_time) {
  MutexLock lock(mutex_);
  const auto position = waiters_.insert(waiters_.end(), max_row_time);
  const absl::Cleanup leave = [&]() MPP_REQUIRES(mutex_) {
    waiters_.erase(position);
    connection_added_.notify_all();
  };
  StallDetector stall_detector;
  while (true) {
    check_cancellation(context);
    if (position == waiters_.begin()) {
      if (std::optional<EvaluatorSocket> connection = pop_connection())
        return std::move(*connection);
    }
    if (connection_added_.wait_for(lock, kMaxWaitTime) == std::cv_status::timeout)
      stall_detector.count_wait(progress_);
  }
}

void EvaluatorPool::IdleEvaluators::wait_for_connection(StallDetector& stall_detector) {
  MutexLock lock(mutex_);
  connection_added_.wait_for(lock, kMaxWaitTime,
                             [this]() MPP_REQUIRES(mutex_) { return !connections_.empty(); });
  stall_detector.count_wait(progress_);
}

bool EvaluatorPool::IdleEvaluators::has_shorter_waiter(std::chrono::nanoseconds row_time) {
  const MutexLock lock(mutex_);
  return !waiters_.empty() && std::ranges::min(waiters_) < row_time;
}

void EvaluatorPool::IdleEvaluators::add_connection(EvaluatorSocket connection) {
  note_progress();
  {
    const MutexLock lock(mutex_);
    connections_.push_back(std::move(connection));
  }
  connection_added_.notify_all();
}

}  // namespace mpp

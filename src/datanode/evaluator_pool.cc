#include "datanode/evaluator_pool.h"

#include <poll.h>

#include "common/batch_codec.h"
#include "common/serialization.h"
#include "common/vector_builder.h"

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kCancelCheckInterval{10};

void check_cancellation(const EvaluationContext& context) {
  if (context.is_cancelled) throw Error(sqlstate::kQueryCanceled, "the query was cancelled");
}

}  // namespace

Vector EvaluatorPool::evaluate(const Expression& call, const Batch& arguments,
                               const EvaluationContext& context) {
  VectorBuilder results(call.type.id);
  uint32_t max_row_count = arguments.row_count;
  while (const uint32_t remaining_count = arguments.row_count - results.get_row_count()) {
    const Batch rows =
        slice_rows(arguments, results.get_row_count(), std::min(remaining_count, max_row_count));
    std::optional<Vector> part = evaluate_prefix(call, rows, context);
    if (!part) continue;
    if (part->row_count == arguments.row_count &&
        (part->physical_type != PhysicalType::kString || part->layout == Layout::kConstant)) {
      return std::move(*part);
    }
    // The copy counts toward the caller's StringAllocationLimit.
    results.append_vector(*part);
    max_row_count = 2 * part->row_count;
  }
  return results.finish();
}

std::optional<Vector> EvaluatorPool::evaluate_prefix(const Expression& call, const Batch& arguments,
                                                     const EvaluationContext& context) {
  EvaluationRequest request{call.text, std::get<std::string>(call.value), context.settings};
  encode_batch(arguments, request.arguments);
  const auto wait = [&](int descriptor, bool is_writing) {
    pollfd events{.fd = descriptor, .events = static_cast<short>(is_writing ? POLLOUT : POLLIN)};
    poll(&events, 1, kCancelCheckInterval.count());
    check_cancellation(context);
  };
  // An exception closes the connection, which cancels the evaluation.
  EvaluatorSocket connection = acquire_connection(context);
  std::optional<std::string> frame;
  if (connection.send_frame(serialize(request), wait)) frame = connection.receive_frame(wait);
  if (!frame) throw Error(sqlstate::kConnectionFailure, "an evaluator process exited");
  auto reply = deserialize<EvaluationReply>(*std::exchange(frame, {}));
  if (std::holds_alternative<EvaluatorOutdated>(reply)) return std::nullopt;
  {
    const std::lock_guard lock(mutex_);
    idle_connections_.push_back(std::move(connection));
  }
  connection_released_.notify_one();
  if (auto* error = std::get_if<ErrorInfo>(&reply)) throw Error(std::move(*error));
  return decode_batch(std::get<std::string>(reply)).columns.at(0);
}

EvaluatorSocket EvaluatorPool::acquire_connection(const EvaluationContext& context) {
  std::unique_lock lock(mutex_);
  while (true) {
    check_cancellation(context);
    if (!idle_connections_.empty()) {
      EvaluatorSocket connection = std::move(idle_connections_.back());
      idle_connections_.pop_back();
      if (!connection.is_peer_closed()) return connection;
    } else if (std::optional<EvaluatorSocket> connection = listener_.accept_evaluator()) {
      idle_connections_.push_back(std::move(*connection));
    } else {
      connection_released_.wait_for(lock, kCancelCheckInterval);
    }
  }
}

}  // namespace mpp

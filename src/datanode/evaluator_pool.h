#pragma once

#include <condition_variable>
#include <mutex>
#include <vector>

#include "datanode/evaluator_socket.h"

namespace mpp {

// Sends the host calls of engine threads to the evaluator processes. Thread-safe.
class EvaluatorPool final : public HostEvaluator {
 public:
  Vector evaluate(const Expression& call, const Batch& arguments,
                  const EvaluationContext& context) override;

 private:
  // Returns the results of at least one row, or nullopt if the request must be repeated.
  std::optional<Vector> evaluate_prefix(const Expression& call, const Batch& arguments,
                                        const EvaluationContext& context);
  EvaluatorSocket acquire_connection(const EvaluationContext& context);

  const EvaluatorSocket listener_ = EvaluatorSocket::open_listener();
  std::mutex mutex_;
  std::condition_variable connection_released_;
  std::vector<EvaluatorSocket> idle_connections_;
};

}  // namespace mpp

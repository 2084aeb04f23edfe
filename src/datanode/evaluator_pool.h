#pragma once

#include <condition_variable>
#include <list>
#include <vector>

#include "common/mutex.h"
#include "datanode/evaluator_socket.h"

namespace mpp {

// Sends PostgreSQL calls of engine threads to the evaluator processes. Thread-safe.
class EvaluatorPool final : public PostgresEvaluator {
 public:
  Vector evaluate(const Expression& call, const Batch& arguments,
                  const EvaluationContext& context) override;

 private:
  // The evaluators of one kind that serve no request.
  class IdleEvaluators {
   public:
    explicit IdleEvaluators(EvaluatorKind kind) : listener_(EvaluatorSocket::open_listener(kind)) {}

    // Returns nullopt if none is idle.
    std::optional<EvaluatorSocket> take_connection();
    // Waits behind the earlier callers of this method. Throws if the query is cancelled.
    EvaluatorSocket take_connection_in_order(const EvaluationContext& context);
    // Returns when one may be idle, and at the latest after a few milliseconds.
    void wait_for_connection();
    void add_connection(EvaluatorSocket connection);

   private:
    std::optional<EvaluatorSocket> pop_connection() MPP_REQUIRES(mutex_);

    const EvaluatorSocket listener_;
    Mutex mutex_;
    std::condition_variable connection_added_;
    std::vector<EvaluatorSocket> connections_ ABSL_GUARDED_BY(mutex_);
    std::list<const EvaluationContext*> waiters_ ABSL_GUARDED_BY(mutex_);
  };

  // Returns nullopt, after a wait, if no evaluator was idle.
  std::optional<EvaluationReply> send_request(const Expression& call, const Batch& arguments,
                                              const EvaluationContext& context);

  IdleEvaluators foreground_evaluators_{EvaluatorKind::kForeground};
  IdleEvaluators background_evaluators_{EvaluatorKind::kBackground};
};

}  // namespace mpp

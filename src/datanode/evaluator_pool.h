#pragma once

#include <atomic>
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
  // Throws once a thread has waited for kMaxStallTime without a change of a progress value. It
  // counts waits instead of reading a clock, so that a pause of the whole node is no stall.
  class StallDetector {
   public:
    void count_wait(int64_t progress);

   private:
    int64_t progress_ = -1;
    int64_t wait_count_ = 0;
  };

  // The state of one call of evaluate().
  struct Evaluation {
    StallDetector stall_detector;
    // After this much processor time for one row, a background evaluator can be preempted. It
    // doubles each time, so a row takes at most twice its own time.
    std::chrono::nanoseconds max_row_time = std::chrono::milliseconds(500);
  };

  // The evaluators of one kind that serve no request.
  class IdleEvaluators {
   public:
    explicit IdleEvaluators(EvaluatorKind kind) : listener_(EvaluatorSocket::open_listener(kind)) {}

    // Returns nullopt if none is idle.
    std::optional<EvaluatorSocket> take_connection();
    // Waits behind the earlier callers of this method. Throws if the query is cancelled.
    EvaluatorSocket take_connection_in_order(const EvaluationContext& context,
                                             std::chrono::nanoseconds max_row_time);
    // Returns when one may be idle, and at the latest after a few milliseconds.
    void wait_for_connection(StallDetector& stall_detector);
    void add_connection(EvaluatorSocket connection);
    // Whether a waiter's max_row_time is below `row_time`. Yielding to a waiter with a longer one
    // would double that waiter's limit for each doubling of the caller's.
    bool has_shorter_waiter(std::chrono::nanoseconds row_time);
    // Tells the waiters that an evaluator of this kind works.
    void note_progress() { ++progress_; }

   private:
    std::optional<EvaluatorSocket> pop_connection() MPP_REQUIRES(mutex_);

    const EvaluatorSocket listener_;
    std::atomic<int64_t> progress_ = 0;
    Mutex mutex_;
    std::condition_variable connection_added_;
    std::vector<EvaluatorSocket> connections_ ABSL_GUARDED_BY(mutex_);
    // The max_row_time of each waiter, in the order of arrival.
    std::list<std::chrono::nanoseconds> waiters_ ABSL_GUARDED_BY(mutex_);
  };

  // Returns nullopt, after a wait, if the request must be sent again.
  std::optional<EvaluationReply> send_request(const Expression& call, const Batch& arguments,
                                              const EvaluationContext& context,
                                              Evaluation& evaluation);

  IdleEvaluators foreground_evaluators_{EvaluatorKind::kForeground};
  IdleEvaluators background_evaluators_{EvaluatorKind::kBackground};
};

}  // namespace mpp

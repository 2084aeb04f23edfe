#pragma once

// Phase two of commits, in shared memory. An outcome is sent ahead of the next message that any
// session has for the node, which saves a message per commit and node. If there is none, the
// dispatcher sends it. The resolver repeats an outcome that is lost after it has left the queue.

#include <chrono>
#include <optional>

#include "common/types.h"
#include "engine/commit_protocol.h"

namespace mpp {

// For sessions. Returns false if the node's queue is full. Does not throw or wait.
bool queue_commit_outcome(NodeIndex node_index, Gxid gxid, uint64_t commit_position);

// Empties the node's queue. Thread-safe.
std::optional<SettleTransactions> take_queued_outcomes(NodeIndex node_index);

// Tells the dispatcher's main thread when to empty the queues.
class OutcomeTimer {
 public:
  // Returns whether the caller must empty all queues now.
  bool advance();
  // Returns the longest time for which the caller may wait for its latch.
  [[nodiscard]] std::chrono::milliseconds get_timeout() const;

 private:
  std::optional<std::chrono::steady_clock::time_point> deadline_;
};

// Called from _PG_init.
void initialize_outcome_queues();

}  // namespace mpp

#include "coordinator/cluster/shared/outcome_queue.h"

#include <algorithm>
#include <new>

#include "coordinator/cluster/shared/shared_state.h"

namespace mpp {
namespace {

constexpr std::chrono::milliseconds kMaxOutcomeDelay{10};

// Lock-free, so that a paused session cannot block the others.
struct alignas(64) NodeQueue {
  // A session raises this before it stores its gxid, so a reader of the gxid sees a position that
  // covers the commit.
  std::atomic<uint64_t> commit_position = 0;
  // kInvalidGxid marks a free slot.
  std::array<std::atomic<Gxid>, 15> gxids{};
};

struct OutcomeQueues {
  // Set after a gxid is stored, and cleared before the dispatcher empties the queues.
  std::atomic<bool> is_timer_requested = false;
  std::array<NodeQueue, kMaxNodeCount> nodes;
};

OutcomeQueues* queues;

}  // namespace

bool queue_commit_outcome(NodeIndex node_index, Gxid gxid, uint64_t commit_position) {
  NodeQueue& queue = queues->nodes[node_index];
  raise_atomic(queue.commit_position, commit_position);
  const bool is_queued = std::ranges::any_of(queue.gxids, [&](std::atomic<Gxid>& slot) {
    Gxid expected = kInvalidGxid;
    return slot.compare_exchange_strong(expected, gxid);
  });
  if (!queues->is_timer_requested && !queues->is_timer_requested.exchange(true)) wake_dispatcher();
  return is_queued;
}

std::optional<SettleTransactions> take_queued_outcomes(NodeIndex node_index) {
  NodeQueue& queue = queues->nodes.at(node_index);
  SettleTransactions settlement;
  for (std::atomic<Gxid>& slot : queue.gxids) {
    if (slot == kInvalidGxid) continue;
    if (const Gxid gxid = slot.exchange(kInvalidGxid); gxid != kInvalidGxid) {
      settlement.outcomes.push_back({gxid, true});
    }
  }
  if (settlement.outcomes.empty()) return std::nullopt;
  settlement.commit_position = queue.commit_position;
  return settlement;
}

bool OutcomeTimer::advance() {
  if (!queues->is_timer_requested) return false;
  const auto now = std::chrono::steady_clock::now();
  if (!deadline_) deadline_ = now + kMaxOutcomeDelay;
  if (now < *deadline_) return false;
  deadline_.reset();
  queues->is_timer_requested = false;
  return true;
}

std::chrono::milliseconds OutcomeTimer::get_timeout() const {
  using std::chrono::milliseconds;
  if (!deadline_) return milliseconds::max();
  return std::max(std::chrono::ceil<milliseconds>(*deadline_ - std::chrono::steady_clock::now()),
                  milliseconds(0));
}

void initialize_outcome_queues() {
  add_shared_memory(
      "mpp outcome queues", [] { return sizeof(OutcomeQueues); },
      [](void* memory) { queues = new (memory) OutcomeQueues; });
}

}  // namespace mpp

#include "coordinator/cluster/session/commit_position.h"

#include <algorithm>

#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/shared/standby.h"
#include "postgres/settings.h"

#include "postgres/server.h"

extern "C" {
#include "access/xlog.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

// After this time without enough replies, the remaining nodes are asked too.
constexpr std::chrono::milliseconds kHedgeDelay{20};

// Returns whether a reply was a success. It is false if the node has gone down meanwhile.
bool has_succeeded(PendingReply& reply) {
  try {
    reply.await_body();
    return true;
  } catch (const Error&) {
    return false;
  }
}

void request_flushes(uint64_t position, std::span<const NodeIndex> participants) {
  std::vector<NodeIndex> candidates;
  const std::vector<ClusterNode>& nodes = get_cluster_nodes();
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    if (!nodes[index].is_drained) candidates.push_back(index);
  }
  // A start needs more than half of the nodes, but with a standby half of them can suffice.
  const size_t required_count = (candidates.size() + (is_standby_configured() ? 2 : 1)) / 2;
  std::ranges::stable_partition(
      candidates, [&](NodeIndex index) { return std::ranges::count(participants, index) > 0; });
  std::vector<PendingReply> replies;
  auto next_candidate = candidates.begin();
  size_t stored_count = 0;
  for (const auto start_time = Clock::now(); Clock::now() - start_time < get_peer_timeout();) {
    const bool is_hedging = Clock::now() - start_time >= kHedgeDelay;
    for (; next_candidate != candidates.end() &&
           (is_hedging || stored_count + replies.size() < required_count);
         ++next_candidate) {
      if (is_node_up(*next_candidate))
        replies.emplace_back(*next_candidate, StoreCommitPosition{position});
    }
    if (replies.empty()) return;
    wait_for_messages(kHedgeDelay);
    std::erase_if(replies, [&](PendingReply& reply) {
      if (!reply.is_ready()) return false;
      stored_count += has_succeeded(reply) ? 1 : 0;
      return true;
    });
    if (stored_count >= required_count) return;
  }
}

}  // namespace

void store_commit_position(uint64_t position, std::span<const NodeIndex> participants) noexcept {
  // A position that a crash or a promotion can lose would make the nodes reject the current disk.
  if (RecoveryInProgress() || GetFlushRecPtr(nullptr) < position ||
      !wait_for_standby(position, std::chrono::milliseconds(0)))
    return;
  try {
    request_flushes(position, participants);
  } catch (const std::exception&) {
    // The dispatcher is not available, so all nodes count as down.
  }
}

}  // namespace mpp

#include "coordinator/cluster/session/commit_position.h"

#include <sys/socket.h>

#include <algorithm>

#include "common/fault_point.h"
#include "common/log.h"
#include "coordinator/cluster/session/node_requests.h"
#include "coordinator/cluster/shared/control_state.h"
#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/standby.h"
#include "postgres/settings.h"
#include "transaction/quorum.h"

#include "postgres/client_session.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "access/xlog.h"
#include "libpq/libpq.h"
#include "replication/logicalworker.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

using Clock = std::chrono::steady_clock;

// After this time without enough replies, the remaining nodes are asked too.
constexpr std::chrono::milliseconds kHedgeDelay{20};
// After this time without enough replies of the witnesses, all other nodes are asked too.
constexpr std::chrono::milliseconds kWitnessTimeout{200};

// Returns whether a reply was a success. It is false if the node has gone down meanwhile.
bool has_succeeded(PendingReply& reply) {
  try {
    reply.await_body();
    return true;
  } catch (const Error&) {
    return false;
  }
}

// Only a client or a publisher receives an acknowledgement.
bool is_commit_acknowledged() {
  return (is_client_session() || IsLogicalWorker()) && !proc_exit_inprogress &&
         !RecoveryInProgress();
}

bool has_client_given_up(Clock::time_point wait_start_time) {
  return MyProcPort != nullptr && (QueryCancelPending || has_commit_timed_out(wait_start_time) ||
                                   !call_postgres(pq_check_connection));
}

std::string describe_missing_quorum() {
  std::string message = "a commit needs half of the data nodes";
  for (const NodeIndex index : list_quorum_nodes()) {
    if (!is_node_up(index))
      return fmt::format("{}, and {}", message, make_node_error(index).get_info().message);
  }
  return message;
}

class PositionRequests {
 public:
  PositionRequests(uint64_t position, std::span<const NodeIndex> participants)
      : position_(position), participants_(participants) {}

  // Returns false if the session gives up while too few nodes are left.
  bool await_quorum() {
    for (auto quorum_time = start_time_;; receive_replies()) {
      const bool has_timed_out = Clock::now() - start_time_ >= get_peer_timeout();
      const Witnesses witnesses = get_witnesses();
      if (witnesses.are_active) {
        if (has_witness_commit_quorum(count_stored_nodes(witnesses.nodes))) return true;
        if (try_ask_witnesses(witnesses.nodes)) continue;
      }
      send_requests();
      if (stored_count_ >= preferred_count_) return true;
      if ((stored_count_ >= required_count_ || get_control_state().is_minority_accepted) &&
          (replies_.empty() || has_timed_out))
        return true;
      if (stored_count_ + replies_.size() >= required_count_ &&
          !(ProcDiePending && has_timed_out)) {
        quorum_time = Clock::now();
      } else if (ProcDiePending) {
        return false;
      } else if (Clock::now() - quorum_time >= get_peer_timeout()) {
        if (!std::exchange(has_logged_wait_, true)) write_log(describe_missing_quorum());
        if (has_client_given_up(start_time_)) return false;
        // A request may have failed on a connection that still exists.
        if (replies_.empty()) asked_connections_.clear();
      }
    }
  }

 private:
  [[nodiscard]] size_t count_stored_nodes(const auto& nodes) const {
    return std::ranges::count_if(nodes,
                                 [&](NodeIndex index) { return stored_nodes_.contains(index); });
  }

  void ask_node(NodeIndex index) {
    if (stored_nodes_.contains(index) || !is_node_up(index) ||
        !asked_connections_.emplace(index, get_node_status(index).get_generation()).second)
      return;
    try {
      replies_.insert_or_assign(index, PendingReply(index, StoreCommitPosition{position_}));
    } catch (const Error&) {
      // The node counts as down until its next connection.
    }
  }

  // Returns whether the replies of enough witnesses can still be expected.
  bool try_ask_witnesses(std::span<const NodeIndex> witnesses) {
    const auto are_enough_asked = [&] {
      return has_witness_commit_quorum(std::ranges::count_if(witnesses, [&](NodeIndex index) {
        return stored_nodes_.contains(index) || replies_.contains(index);
      }));
    };
    const Clock::duration elapsed = Clock::now() - start_time_;
    for (const NodeIndex index : witnesses) {
      if (elapsed >= kHedgeDelay || !are_enough_asked()) ask_node(index);
    }
    return elapsed < kWitnessTimeout && are_enough_asked();
  }

  void send_requests() {
    const std::set<NodeIndex> listed_nodes = list_quorum_nodes();
    required_count_ = get_commit_quorum_size(listed_nodes.size());
    preferred_count_ =
        get_preferred_commit_quorum_size(listed_nodes.size(), is_standby_configured());
    stored_count_ = count_stored_nodes(listed_nodes);
    const bool is_hedging = Clock::now() - start_time_ >= kHedgeDelay;
    const auto send_request = [&](NodeIndex index) {
      if (stored_count_ + (is_hedging ? 0 : replies_.size()) < preferred_count_ &&
          listed_nodes.contains(index))
        ask_node(index);
    };
    std::ranges::for_each(participants_, send_request);
    std::ranges::for_each(listed_nodes, send_request);
  }

  void receive_replies() {
    if (replies_.empty()) {
      WaitLatch(nullptr, WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kHedgeDelay.count(), PG_WAIT_EXTENSION);
      return;
    }
    try {
      wait_for_messages(kHedgeDelay);
    } catch (const Error&) {
      // The dispatcher is not available.
      return replies_.clear();
    }
    std::erase_if(replies_, [&](auto& entry) {
      if (!entry.second.is_ready()) return false;
      if (has_succeeded(entry.second)) stored_nodes_.insert(entry.first);
      return true;
    });
  }

  const uint64_t position_;
  const std::span<const NodeIndex> participants_;
  const Clock::time_point start_time_ = Clock::now();
  // A node and the generation of its connection.
  std::set<std::pair<NodeIndex, uint32_t>> asked_connections_;
  std::map<NodeIndex, PendingReply> replies_;
  std::set<NodeIndex> stored_nodes_;
  // These count the nodes of the current map.
  size_t stored_count_ = 0;
  size_t required_count_ = 0;
  size_t preferred_count_ = 0;
  bool has_logged_wait_ = false;
};

}  // namespace

void require_commit_quorum() {
  // The dispatcher waits for the standby before it connects to any node, and so will the commit.
  if (is_standby_required() && get_control_state().published_map.get_version() == 0) return;
  if (!is_commit_acknowledged() || wait_for_dispatcher([] {
        return get_control_state().is_minority_accepted || !are_most_nodes_down();
      }))
    return;
  throw Error(sqlstate::kConnectionFailure, describe_missing_quorum(), {},
              "Start the nodes. If they are lost, run \"mppctl start --force\".");
}

void store_earlier_commits() {
  require_commit_quorum();
  // The end of the flushed WAL can be within a record, where no recovery would end.
  const uint64_t position = insert_empty_wal_record();
  call_postgres([&] { XLogFlush(position); });
  require_replicated(position);
  // As in a commit, the wait tests for interrupts itself. An error resets the counter.
  HOLD_INTERRUPTS();
  const bool is_stored = PositionRequests(position, {}).await_quorum();
  RESUME_INTERRUPTS();
  if (!is_stored) throw Error(sqlstate::kConnectionFailure, describe_missing_quorum());
}

void store_commit_position(uint64_t position, std::span<const NodeIndex> participants) noexcept {
  // A position that a crash or a promotion can lose would make the nodes reject the current disk.
  if (!is_commit_acknowledged() || GetFlushRecPtr(nullptr) < position ||
      !wait_for_standby(position, std::chrono::milliseconds(0)))
    return;
  try {
    hit_fault_point("commit_before_position");
    if (PositionRequests(position, participants).await_quorum()) return;
  } catch (const std::exception&) {
    // The dispatcher has not published a map.
  }
  write_log("a commit is not acknowledged, because too few data nodes have stored its position");
  if (MyProcPort != nullptr) shutdown(MyProcPort->sock, SHUT_RDWR);
}

}  // namespace mpp

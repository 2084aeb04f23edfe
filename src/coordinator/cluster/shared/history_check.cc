#include "coordinator/cluster/shared/history_check.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "coordinator/cluster/shared/current_shard_map.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/standby.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

namespace mpp {
namespace {

constexpr int kPollMicroseconds = 5'000;
constexpr std::chrono::seconds kFirstConnectionTimeout{2};

struct HistoryCheck {
  std::atomic<HistoryState> state = HistoryState::kUnconfirmed;
  std::atomic<bool> has_standby_agreed = false;
  // Null-terminated, and constant once the state is kOutdated.
  std::array<char, 320> rejection{};
};

HistoryCheck* check;

bool is_any_node_untried() {
  for (NodeIndex index = 0; index < get_node_count(); ++index) {
    const NodeStatus& status = get_node_status(index);
    if (status.get_state() == NodeState::kConnecting && status.get_last_error().empty())
      return true;
  }
  return false;
}

void wait_while_unconfirmed(std::chrono::milliseconds timeout, bool (*should_wait)()) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (check->state == HistoryState::kUnconfirmed && should_wait() &&
         std::chrono::steady_clock::now() < deadline) {
    pg_usleep(kPollMicroseconds);
    check_for_interrupts();
  }
}

}  // namespace

// PostgreSQL's shared memory would be reset after a crash.
void initialize_history_check() {
  void* memory = mmap(nullptr, sizeof(HistoryCheck), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) ereport(FATAL, errmsg("could not map shared memory: %m"));
  check = new (memory) HistoryCheck;
}

HistoryState get_history_state() { return check->state; }

void confirm_history() {
  HistoryState expected = HistoryState::kUnconfirmed;
  check->state.compare_exchange_strong(expected, HistoryState::kConfirmed);
}

void note_standby_agreement() { check->has_standby_agreed = true; }

bool has_standby_agreed() { return check->has_standby_agreed; }

void reject_history(std::string_view reason) {
  if (check->state == HistoryState::kOutdated) return;
  reason.copy(check->rejection.data(), check->rejection.size() - 1);
  check->state = HistoryState::kOutdated;
}

std::string_view get_history_rejection() { return check->rejection.data(); }

void require_current_history() {
  static bool has_waited = false;
  if (is_standby_configured()) {
    wait_while_unconfirmed(get_peer_timeout(), [] { return true; });
  } else if (!std::exchange(has_waited, true)) {
    wait_while_unconfirmed(kFirstConnectionTimeout, is_any_node_untried);
  }
  const HistoryState state = check->state;
  if (state == HistoryState::kOutdated) {
    throw Error(sqlstate::kConnectionFailure, std::string(get_history_rejection()), {},
                "Start the coordinator with its current disk, or promote its standby.");
  }
  if (state == HistoryState::kUnconfirmed && is_standby_configured()) {
    throw Error(sqlstate::kConnectionFailure,
                "most data nodes have not confirmed this coordinator's disk since its start", {},
                "The view mpp.nodes shows the state of every node.");
  }
}

}  // namespace mpp

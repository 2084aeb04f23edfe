#include "coordinator/failover/read_confirmation.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "common/fault_point.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "coordinator/cluster/shared/standby.h"
#include "postgres/client_session.h"
#include "postgres/error_boundary.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "replication/logicalworker.h"
#include "tcop/tcopprot.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

// A waiting session checks this often for an interrupt and for a detachment.
constexpr std::chrono::milliseconds kPollInterval{50};
constexpr std::chrono::milliseconds kMaxReportAge{500};

// An increasing number in shared memory. std::atomic::wait does not work between processes, and a
// thread cannot wait on a latch.
class WaitableCounter {
 public:
  void raise_value(uint64_t value) {
    if (value_ >= value) return;
    raise_atomic(value_, value);
    ++change_count_;
    syscall(SYS_futex, &change_count_, FUTEX_WAKE, INT_MAX);
  }

  [[nodiscard]] uint64_t get_value() const { return value_; }

  // Returns whether the counter has reached `value`. May return before `timeout`, which must be
  // under one second.
  bool wait_for_value(uint64_t value, std::chrono::nanoseconds timeout) {
    const uint32_t change_count = change_count_;
    if (value_ >= value) return true;
    const timespec duration{.tv_nsec = timeout.count()};
    syscall(SYS_futex, &change_count_, FUTEX_WAIT, change_count, &duration);
    return value_ >= value;
  }

 private:
  std::atomic<uint64_t> value_ = 0;
  std::atomic<uint32_t> change_count_ = 0;
};

struct ConfirmationRounds {
  std::atomic<uint64_t> begun_number = 0;
  WaitableCounter requested_number;
  WaitableCounter confirmed_number;
  std::atomic<uint64_t> recovered_position = 0;
  // Sessions that were told to terminate during a commit, and have not published its position.
  std::atomic<int> terminated_commit_count = 0;
  std::atomic<uint64_t> last_commit_position = 0;
  // On a standby. The position is stored before the number.
  WaitableCounter reported_number;
  std::atomic<uint64_t> reported_position = 0;
  std::atomic<std::chrono::steady_clock::time_point> report_time;
  std::atomic<uint64_t> stalled_replay_position = 0;
};

ConfirmationRounds* rounds;

enum class CommitPhase : uint8_t { kNone, kCommitting, kTerminated };
std::atomic<CommitPhase> commit_phase = CommitPhase::kNone;

// A termination request ends PostgreSQL's wait for the standby. The commit then becomes visible
// before any callback runs, so only the signal handler can warn the other sessions in time.
void handle_termination_request(int signal_number) {
  CommitPhase expected = CommitPhase::kCommitting;
  if (commit_phase.compare_exchange_strong(expected, CommitPhase::kTerminated)) {
    ++rounds->terminated_commit_count;
  }
  die(signal_number);
}

void require_visible_commits_replicated() {
  if (rounds->terminated_commit_count > 0) require_replicated(GetFlushRecPtr(nullptr));
  // Saves the lock of the replication queue for all but a session's first statement.
  static uint64_t replicated_position = 0;
  const uint64_t position = std::max(rounds->recovered_position.load(),
                                     get_shared_state().early_visible_commit_position.load());
  if (position <= replicated_position) return;
  require_replicated(position);
  replicated_position = position;
}

// A reader on the standby need not wait for the WAL writer to flush what no client has committed.
void publish_commit_position() {
  if (XactLastCommitEnd <= rounds->last_commit_position || RecoveryInProgress()) return;
  if (XactLastCommitEnd <= GetFlushRecPtr(nullptr) ||
      (is_client_session() && TransactionIdIsValid(GetTopTransactionIdIfAny()))) {
    raise_atomic(rounds->last_commit_position, XactLastCommitEnd);
  }
}

}  // namespace

void initialize_read_confirmation() {
  add_shared_memory(
      "mpp read confirmation", [] { return sizeof(ConfirmationRounds); },
      [](void* memory) { rounds = new (memory) ConfirmationRounds; });
}

void track_commit_phase(bool is_commit_starting) {
  if (rounds == nullptr) return;
  if (!is_commit_starting) publish_commit_position();
  if (is_commit_starting) {
    static bool has_handler = false;
    if (!std::exchange(has_handler, true) && (is_client_session() || IsLogicalWorker())) {
      pqsignal(SIGTERM, handle_termination_request);
    }
    // COMMIT PREPARED has begun the phase before the callback.
    CommitPhase expected = CommitPhase::kNone;
    commit_phase.compare_exchange_strong(expected, CommitPhase::kCommitting);
  } else if (commit_phase.exchange(CommitPhase::kNone) == CommitPhase::kTerminated) {
    hit_fault_point("terminated_commit_visible");
    if (!RecoveryInProgress())
      raise_atomic(get_shared_state().early_visible_commit_position, GetFlushRecPtr(nullptr));
    --rounds->terminated_commit_count;
  }
}

uint64_t request_confirmation() {
  if (rounds == nullptr) return 0;
  const uint64_t round_number = rounds->begun_number + 1;
  rounds->requested_number.raise_value(round_number);
  return round_number;
}

void wait_for_confirmation(uint64_t round_number) {
  const auto deadline = std::chrono::steady_clock::now() + get_peer_timeout();
  while (rounds != nullptr && is_standby_required()) {
    pgstat_report_wait_start(WAIT_EVENT_SYNC_REP);
    const bool is_confirmed = rounds->confirmed_number.wait_for_value(round_number, kPollInterval);
    pgstat_report_wait_end();
    if (is_confirmed) return require_visible_commits_replicated();
    check_for_interrupts();
    if (std::chrono::steady_clock::now() < deadline) continue;
    require_accepted_standby();
    throw make_standby_timeout_error();
  }
}

void set_recovered_position(uint64_t position) { rounds->recovered_position = position; }

uint64_t begin_confirmation_round(std::chrono::milliseconds timeout) {
  rounds->requested_number.wait_for_value(rounds->begun_number + 1, timeout);
  return ++rounds->begun_number;
}

void confirm_round(uint64_t round_number) { rounds->confirmed_number.raise_value(round_number); }

uint64_t get_commit_position() {
  return std::max(rounds->recovered_position.load(), rounds->last_commit_position.load());
}

void report_commit_position(uint64_t round_number, uint64_t position) {
  rounds->reported_position = position;
  rounds->report_time = std::chrono::steady_clock::now();
  rounds->reported_number.raise_value(round_number);
}

void report_no_later_commit(uint64_t round_number) {
  rounds->reported_number.raise_value(round_number);
}

bool is_commit_position_recent() {
  return std::chrono::steady_clock::now() - kMaxReportAge < rounds->report_time.load();
}

std::optional<uint64_t> wait_for_commit_position(uint64_t round_number) {
  pgstat_report_wait_start(WAIT_EVENT_SYNC_REP);
  const bool is_reported = rounds->reported_number.wait_for_value(round_number, kPollInterval);
  pgstat_report_wait_end();
  return is_reported ? std::optional(rounds->reported_position.load()) : std::nullopt;
}

std::atomic<uint64_t>& get_stalled_replay_position() { return rounds->stalled_replay_position; }

bool is_commit_position_requested() {
  return rounds->requested_number.get_value() > rounds->reported_number.get_value();
}

}  // namespace mpp

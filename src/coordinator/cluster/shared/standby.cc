#include "coordinator/cluster/shared/standby.h"

#include <sys/socket.h>

#include <csignal>
#include <fstream>
#include <utility>

#include "common/backup_and_standby.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "coordinator/cluster/shared/stale_disk_check.h"
#include "postgres/error_boundary.h"
#include "postgres/replication_queue.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "libpq/libpq-be.h"
#include "replication/syncrep.h"
#include "replication/walsender_private.h"
#include "storage/latch.h"
#include "storage/lock.h"
#include "storage/pmsignal.h"
#include "storage/proc.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::milliseconds kDispatcherTimeout = 500ms;
constexpr std::chrono::milliseconds kShutdownPollInterval = 100ms;
// While no standby is required, this is the confirmed position, so that no commit waits. Unlike a
// change of synchronous_standby_names, that needs no catalog, reload or checkpointer.
constexpr XLogRecPtr kDetachedPosition = UINT64_MAX;

// The position of the dispatcher's last failed wait.
XLogRecPtr stalled_position = InvalidXLogRecPtr;
bool is_commit_replicating = false;
std::chrono::steady_clock::time_point commit_start_time;

// Joins PostgreSQL's queue unless `position` is replicated. The WAL
// sender then sets our latch. SyncRepWaitForLSN() has no timeout and does not report a cancel.
bool enqueue_waiter(XLogRecPtr position) {
  LWLockAcquire(SyncRepLock, LW_EXCLUSIVE);
  const bool must_wait = is_standby_required() && WalSndCtl->lsn[SYNC_REP_WAIT_FLUSH] < position;
  if (must_wait) join_flush_queue(position);
  LWLockRelease(SyncRepLock);
  return must_wait;
}

bool is_wait_complete() {
  return static_cast<volatile PGPROC*>(MyProc)->syncRepState == SYNC_REP_WAIT_COMPLETE;
}

void dequeue_waiter() {
  // The lock also waits for a WAL sender that has detached us but not yet set the state.
  LWLockAcquire(SyncRepLock, LW_EXCLUSIVE);
  if (!dlist_node_is_detached(&MyProc->syncRepLinks))
    dlist_delete_thoroughly(&MyProc->syncRepLinks);
  MyProc->syncRepState = SYNC_REP_NOT_WAITING;
  MyProc->waitLSN = InvalidXLogRecPtr;
  LWLockRelease(SyncRepLock);
}

void set_cancel_signal_mask(int action) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigprocmask(action, &signals, nullptr);
}

// Runs in a signal handler. The commit can neither be undone nor acknowledged, so the client learns
// that its outcome is unknown. The session keeps waiting, with its locks.
void disconnect_cancelled_client() {
  sigset_t pending_signals;
  sigpending(&pending_signals);
  if (MyProc->syncRepState == SYNC_REP_WAITING &&
      (has_commit_timed_out(commit_start_time) || sigismember(&pending_signals, SIGINT) == 1)) {
    shutdown(MyProcPort->sock, SHUT_RDWR);
  }
}

TimeoutId get_cancel_check_timeout() {
  static const TimeoutId timeout_id = RegisterTimeout(USER_TIMEOUT, disconnect_cancelled_client);
  return timeout_id;
}

}  // namespace

bool has_commit_timed_out(std::chrono::steady_clock::time_point wait_start_time) {
  // Exceeds the default delays of all elections, also after a power cut.
  constexpr int kMaxWaitFactor = 24;
  if (std::chrono::steady_clock::now() - wait_start_time >= kMaxWaitFactor * get_peer_timeout())
    return true;
  const auto has_expired = [](TimestampTz start_time, int timeout_ms) {
    return timeout_ms > 0 &&
           TimestampDifferenceExceeds(start_time, GetCurrentTimestamp(), timeout_ms);
  };
  return has_expired(GetCurrentStatementStartTimestamp(), StatementTimeout) ||
         has_expired(GetCurrentTransactionStartTimestamp(), TransactionTimeout);
}

bool is_standby_configured() {
  return SyncRepStandbyNames != nullptr && SyncRepStandbyNames[0] != '\0';
}

bool is_standby_required() {
  return is_standby_configured() &&
         static_cast<volatile WalSndCtlData*>(WalSndCtl)->lsn[SYNC_REP_WAIT_FLUSH] !=
             kDetachedPosition;
}

void initialize_standby_requirement(bool is_required) {
  for (XLogRecPtr& position : WalSndCtl->lsn)
    position = is_required ? InvalidXLogRecPtr : kDetachedPosition;
}

void set_standby_requirement(bool is_required) {
  if (is_required == is_standby_required()) return;
  call_postgres([&] {
    if (is_required) return reset_confirmed_positions();
    raise_confirmed_positions(kDetachedPosition, kDetachedPosition, kDetachedPosition);
  });
}

bool wait_for_standby(uint64_t position, std::chrono::milliseconds timeout) {
  if (!is_standby_required() || !enqueue_waiter(position)) return true;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  const bool is_interruptible = INTERRUPTS_CAN_BE_PROCESSED();
  while (true) {
    ResetLatch(MyLatch);
    const auto remaining =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    if (is_wait_complete() || remaining <= 0ms || (is_interruptible && InterruptPending)) break;
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, remaining.count(),
              WAIT_EVENT_SYNC_REP);
  }
  const bool is_replicated = is_wait_complete();
  dequeue_waiter();
  // The wait may have consumed a wakeup that was meant for the caller.
  SetLatch(MyLatch);
  return is_replicated;
}

void require_replicated(uint64_t position) {
  if (!is_standby_required()) return;
  const auto deadline = std::chrono::steady_clock::now() + get_peer_timeout();
  while (!wait_for_standby(position, kShutdownPollInterval)) {
    check_for_interrupts();
    if (std::chrono::steady_clock::now() < deadline) continue;
    require_accepted_standby();
    throw make_standby_timeout_error();
  }
}

Error make_standby_timeout_error() {
  return {sqlstate::kConnectionFailure,
          fmt::format("the standby coordinator did not confirm within mpp.peer_timeout ({} ms)",
                      get_peer_timeout().count()),
          {},
          "Start the standby. If it is lost, and has not been promoted, run "
          "\"mppctl detach-standby\"."};
}

bool is_standby_stalled() {
  if (!is_standby_required()) return false;
  LWLockAcquire(SyncRepLock, LW_SHARED);
  const bool is_stalled = WalSndCtl->lsn[SYNC_REP_WAIT_FLUSH] < stalled_position;
  LWLockRelease(SyncRepLock);
  return is_stalled;
}

bool try_replicate_in_dispatcher(uint64_t position) {
  if (is_standby_stalled()) return false;
  if (wait_for_standby(position, kDispatcherTimeout)) return true;
  stalled_position = position;
  return false;
}

// A session publishes an unreplicated commit before it releases the lock on its transaction id.
// Commits from before a restart were replicated with the epoch.
bool is_commit_known_replicated(uint64_t gxid) {
  const bool has_ended = call_postgres([&] {
    LOCKTAG tag;
    SET_LOCKTAG_TRANSACTION(tag, static_cast<TransactionId>(gxid));
    return LockAcquire(&tag, ShareLock, true, true) != LOCKACQUIRE_NOT_AVAIL &&
           LockRelease(&tag, ShareLock, true);
  });
  return has_ended && wait_for_standby(get_shared_state().early_visible_commit_position, 0ms);
}

bool is_commit_synchronous() {
  return synchronous_commit >= SYNCHRONOUS_COMMIT_REMOTE_FLUSH &&
         XactLastRecEnd != InvalidXLogRecPtr && TransactionIdIsValid(GetTopTransactionIdIfAny());
}

// A standby that is not required yet may be attached before PostgreSQL decides whether to wait.
void begin_commit_replication() {
  if (!is_standby_configured() || std::exchange(is_commit_replicating, true)) return;
  commit_start_time = std::chrono::steady_clock::now();
  set_cancel_signal_mask(SIG_BLOCK);
  check_for_interrupts();
  if (MyProcPort == nullptr) return;
  call_postgres([] {
    enable_timeout_every(
        get_cancel_check_timeout(),
        TimestampTzPlusMilliseconds(GetCurrentTimestamp(), get_peer_timeout().count()),
        kShutdownPollInterval.count());
  });
}

// A termination request ends PostgreSQL's wait and makes the commit visible. The session then keeps
// its locks, and new snapshots wait, until the record is replicated or the dispatcher has stopped.
bool finish_commit_replication(bool is_committed) noexcept {
  if (!std::exchange(is_commit_replicating, false)) return true;
  if (MyProcPort != nullptr) disable_timeout(get_cancel_check_timeout(), false);
  set_cancel_signal_mask(SIG_UNBLOCK);
  if (!is_committed) return true;
  // As in PostgreSQL's own wait: an error would tell the client that the transaction has failed.
  QueryCancelPending = false;
  if (wait_for_standby(XactLastCommitEnd, 0ms)) return true;
  SharedState& shared = get_shared_state();
  raise_atomic(shared.early_visible_commit_position, XactLastCommitEnd);
  // The client gets no further message, and should not wait for the end of this process.
  if (ProcDiePending && MyProcPort != nullptr) shutdown(MyProcPort->sock, SHUT_RDWR);
  while (!wait_for_standby(XactLastCommitEnd, kShutdownPollInterval)) {
    if (ProcDiePending && shared.dispatcher_process_number < 0) return false;
  }
  return true;
}

void stop_superseded_coordinator() {
  std::ofstream(kSupersededFileName).flush();
  call_postgres([] {
    ereport(LOG, errmsg("stopping this coordinator, because its standby has been promoted"));
  });
  kill(PostmasterPid, SIGQUIT);
}

}  // namespace mpp

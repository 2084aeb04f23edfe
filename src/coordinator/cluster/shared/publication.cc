#include "coordinator/cluster/shared/publication.h"

#include <sys/socket.h>

#include <csignal>
#include <fstream>
#include <utility>

#include "common/backup_and_standby.h"
#include "coordinator/cluster/shared/gxid.h"
#include "coordinator/cluster/shared/register_state.h"
#include "coordinator/cluster/shared/shared_state.h"
#include "postgres/error_boundary.h"
#include "postgres/replication_queue.h"
#include "postgres/settings.h"

extern "C" {
#include "access/xact.h"
#include "access/xlog.h"
#include "libpq/libpq-be.h"
#include "replication/syncrep.h"
#include "replication/walsender_private.h"
#include "storage/ipc.h"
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

// The position of the dispatcher's last failed wait.
XLogRecPtr stalled_position = InvalidXLogRecPtr;
bool is_commit_publishing = false;
std::chrono::steady_clock::time_point commit_start_time;

// The position only rises, so the lock is not needed.
bool is_published(XLogRecPtr position) {
  return position <= static_cast<volatile WalSndCtlData*>(WalSndCtl)->lsn[SYNC_REP_WAIT_FLUSH];
}

// The flushed WAL can end within a record, but only at the end of a page.
XLogRecPtr find_record_end(XLogRecPtr position) {
  if (position % XLOG_BLCKSZ != 0 || is_published(position)) return position;
  const XLogRecPtr record_end = insert_empty_wal_record();
  call_postgres([&] { XLogFlush(record_end); });
  return record_end;
}

// Joins PostgreSQL's queue unless `position` is published. The succession worker then sets our
// latch. SyncRepWaitForLSN() has no timeout and does not report a cancel.
bool enqueue_waiter(XLogRecPtr position) {
  LWLockAcquire(SyncRepLock, LW_EXCLUSIVE);
  const bool must_wait = !is_published(position);
  if (must_wait) join_flush_queue(position);
  LWLockRelease(SyncRepLock);
  return must_wait;
}

bool is_wait_complete() {
  return static_cast<volatile PGPROC*>(MyProc)->syncRepState == SYNC_REP_WAIT_COMPLETE;
}

void dequeue_waiter() {
  // The lock also waits for a worker that has detached us but not yet set the state.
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

// PostgreSQL disables statement_timeout and transaction_timeout before a commit.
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

bool wait_for_publication(uint64_t record_end, std::chrono::milliseconds timeout) {
  if (is_published(record_end)) return true;
  if (timeout == 0ms) return false;
  if (!enqueue_waiter(record_end)) return true;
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
  const bool is_complete = is_wait_complete();
  dequeue_waiter();
  // The wait may have consumed a wakeup that was meant for the caller.
  SetLatch(MyLatch);
  return is_complete;
}

void require_published(uint64_t position) {
  const XLogRecPtr record_end = find_record_end(position);
  const auto deadline = std::chrono::steady_clock::now() + get_peer_timeout();
  while (!wait_for_publication(record_end, kShutdownPollInterval)) {
    check_for_interrupts();
    if (std::chrono::steady_clock::now() >= deadline) throw make_publication_error();
  }
}

bool is_publication_stalled() {
  return !get_register_state().can_publish || !is_published(stalled_position);
}

bool try_publish_in_dispatcher(uint64_t position) {
  if (is_published(position)) return true;
  if (is_publication_stalled()) return false;
  const XLogRecPtr record_end = find_record_end(position);
  if (wait_for_publication(record_end, kDispatcherTimeout)) return true;
  stalled_position = record_end;
  return false;
}

// A session reports an unpublished commit before it releases the lock on its transaction id.
// Commits from before a restart were published with the epoch.
bool is_commit_known_published(uint64_t gxid) {
  const bool has_ended = call_postgres([&] {
    LOCKTAG tag;
    SET_LOCKTAG_TRANSACTION(tag, static_cast<TransactionId>(gxid));
    return LockAcquire(&tag, ShareLock, true, true) != LOCKACQUIRE_NOT_AVAIL &&
           LockRelease(&tag, ShareLock, true);
  });
  return has_ended && wait_for_publication(get_shared_state().early_visible_commit_position, 0ms);
}

bool is_commit_synchronous() {
  return synchronous_commit >= SYNCHRONOUS_COMMIT_REMOTE_FLUSH &&
         XactLastRecEnd != InvalidXLogRecPtr && TransactionIdIsValid(GetTopTransactionIdIfAny());
}

void begin_commit_publication() {
  if (std::exchange(is_commit_publishing, true)) return;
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
// its locks, and new snapshots wait, until the record is published or the dispatcher has stopped.
bool finish_commit_publication(bool is_committed) noexcept {
  if (!std::exchange(is_commit_publishing, false)) return true;
  if (MyProcPort != nullptr) disable_timeout(get_cancel_check_timeout(), false);
  set_cancel_signal_mask(SIG_UNBLOCK);
  if (!is_committed) return true;
  // As in PostgreSQL's own wait: an error would tell the client that the transaction has failed.
  QueryCancelPending = false;
  if (wait_for_publication(XactLastCommitEnd, 0ms)) return true;
  SharedState& shared = get_shared_state();
  raise_atomic(shared.early_visible_commit_position, XactLastCommitEnd);
  // The client gets no further message, and should not wait for the end of this process.
  if (ProcDiePending && MyProcPort != nullptr) shutdown(MyProcPort->sock, SHUT_RDWR);
  while (!wait_for_publication(XactLastCommitEnd, kShutdownPollInterval)) {
    if ((ProcDiePending || proc_exit_inprogress) && shared.dispatcher_process_number < 0)
      return false;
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

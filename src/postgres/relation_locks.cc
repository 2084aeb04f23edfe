#include "postgres/relation_locks.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <chrono>
#include <csignal>

#include "postgres/inheritors.h"
#include "postgres/postgres_objects.h"
#include "postgres/subtransaction.h"

extern "C" {
#include "storage/lmgr.h"
#include "storage/proc.h"
#include "tcop/tcopprot.h"
#include "utils/array.h"
#include "utils/fmgrprotos.h"
#include "utils/guc.h"
#include "utils/resowner.h"
#include "utils/timeout.h"
#include "utils/timestamp.h"
#include "utils/wait_event.h"
}

namespace mpp {
namespace {

// A process that blocks another one stays out of the lock's queue, and polls for 2 s.
constexpr int kMaxPollCount = 100;
constexpr int kPollIntervalMicroseconds = 20'000;

// Much shorter than deadlock_timeout, after which another waiter searches for a cycle.
int get_wait_interval_milliseconds() { return std::clamp(DeadlockTimeout / 4, 1, 100); }

// `try_wait` returns whether it has taken the lock, or nullopt to give up.
bool acquire_locks(std::span<const RelationLock> locks,
                   absl::FunctionRef<std::optional<bool>(RelationLock)> try_wait) {
  const auto release = [](RelationLock lock) { UnlockRelationOid(lock.relation_oid, lock.mode); };
  std::optional<RelationLock> awaited;
  while (true) {
    const auto missing = call_postgres([&] {
      const auto found = std::ranges::find_if_not(locks, [](RelationLock lock) {
        return ConditionalLockRelationOid(lock.relation_oid, lock.mode);
      });
      if (found != locks.end()) std::for_each(locks.begin(), found, release);
      if (awaited) release(*awaited);
      return found;
    });
    if (missing == locks.end()) return true;
    const std::optional<bool> is_locked = try_wait(*missing);
    if (!is_locked) return false;
    awaited = *is_locked ? std::optional(*missing) : std::nullopt;
  }
}

// The reasons for a cancel of wait_for_lock(). PostgreSQL has one flag for all reasons, so the
// error of an expired lock_timeout would replace that of a statement_timeout or a client's cancel.
volatile std::sig_atomic_t has_interval_expired = 0;
volatile std::sig_atomic_t has_cancel_signal = 0;

void handle_interval_timeout() {
  if (has_cancel_signal != 0) return;
  has_interval_expired = 1;
  StatementCancelHandler(SIGINT);
}

void handle_cancel_signal(int signal_number) {
  has_cancel_signal = 1;
  StatementCancelHandler(signal_number);
}

// Waits for one interval at most. Only a process in a lock's queue is visible to its
// holder.
bool wait_for_lock(RelationLock lock) {
  static const TimeoutId timeout_id =
      call_postgres([] { return RegisterTimeout(USER_TIMEOUT, handle_interval_timeout); });
  has_interval_expired = 0;
  has_cancel_signal = 0;
  pqsignal(SIGINT, handle_cancel_signal);
  const absl::Cleanup restore_handlers = [] {
    disable_timeout(timeout_id, false);
    pqsignal(SIGINT, StatementCancelHandler);
  };
  ResourceOwner caller_owner = CurrentResourceOwner;
  try {
    run_in_subtransaction([&] {
      call_postgres([&] {
        const int settings_level = NewGUCNestLevel();
        set_config_option("lock_timeout", "0", PGC_SUSET, PGC_S_SESSION, GUC_ACTION_SAVE, true, 0,
                          false);
        // Reports a cancel that preceded handle_cancel_signal().
        CHECK_FOR_INTERRUPTS();
        enable_timeout_after(timeout_id, get_wait_interval_milliseconds());
        LockRelationOid(lock.relation_oid, lock.mode);
        disable_timeout(timeout_id, false);
        AtEOXact_GUC(true, settings_level);
        // The timeout may have expired just after the lock was granted.
        CHECK_FOR_INTERRUPTS();
        ResourceOwner subtransaction_owner = std::exchange(CurrentResourceOwner, caller_owner);
        LockRelationOid(lock.relation_oid, lock.mode);
        CurrentResourceOwner = subtransaction_owner;
        UnlockRelationOid(lock.relation_oid, lock.mode);
      });
    });
    return true;
  } catch (const Error& error) {
    // A cancel that has arrived after the timer's error is still pending, with its own reason.
    const bool is_timer_error = error.get_info().sqlstate == sqlstate::kQueryCanceled &&
                                has_interval_expired != 0 &&
                                (has_cancel_signal == 0 || QueryCancelPending != 0);
    if (!is_timer_error && !is_deadlock(error)) throw;
    return false;
  }
}

}  // namespace

void lock_relations(std::span<const RelationLock> locks) {
  acquire_locks(locks, [](RelationLock lock) {
    call_postgres([&] { LockRelationOid(lock.relation_oid, lock.mode); });
    return true;
  });
}

bool try_lock_relations(std::span<const RelationLock> locks, std::span<const Oid> required_oids) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(LockTimeout);
  int poll_count = 0;
  return acquire_locks(locks, [&](RelationLock lock) -> std::optional<bool> {
    if (LockTimeout > 0 && std::chrono::steady_clock::now() >= deadline) {
      if (std::ranges::count(required_oids, lock.relation_oid) == 0) return std::nullopt;
      throw Error("55P03", "canceling statement due to lock timeout");
    }
    if (!call_postgres([] { return is_blocking_process(MyProcPid); })) return wait_for_lock(lock);
    if (++poll_count > kMaxPollCount) return std::nullopt;
    call_postgres([] {
      pg_usleep(kPollIntervalMicroseconds);
      CHECK_FOR_INTERRUPTS();
    });
    return false;
  });
}

// PostgreSQL searches for a deadlock once in each wait, and so fails the last process to join it.
void lock_relations_as_victim(std::span<const RelationLock> locks) {
  static const TimeoutId timeout_id =
      call_postgres([] { return RegisterTimeout(USER_TIMEOUT, CheckDeadLockAlert); });
  // That setting would log each search.
  const absl::Cleanup stop_searches = [was_logging = std::exchange(log_lock_waits, false)] {
    disable_timeout(timeout_id, false);
    log_lock_waits = was_logging;
  };
  call_postgres([&] {
    const int interval = get_wait_interval_milliseconds();
    enable_timeout_every(timeout_id, TimestampTzPlusMilliseconds(GetCurrentTimestamp(), interval),
                         interval);
    for (const RelationLock& lock : locks) LockRelationOid(lock.relation_oid, lock.mode);
  });
}

bool is_deadlock(const Error& error) { return error.get_info().sqlstate == "40P01"; }

std::vector<Oid> list_unlocked_partitions(Oid table_oid) {
  std::vector<Oid> partition_oids;
  const List* oids = call_postgres([&] { return list_inheritors(table_oid); });
  foreach_oid(oid, oids) {
    if (oid != table_oid && !CheckRelationOidLockedByMe(oid, AccessShareLock, /*orstronger=*/true))
      partition_oids.push_back(oid);
  }
  return partition_oids;
}

void release_locks(std::span<const RelationLock> locks) {
  call_postgres([&] {
    ResourceOwner caller_owner = CurrentResourceOwner;
    for (const auto& [relation_oid, mode] : locks) {
      LOCKTAG tag;
      SET_LOCKTAG_RELATION(tag, MyDatabaseId, relation_oid);
      if (!LockHeldByMe(&tag, mode, false)) continue;
      // A lock is released once for each acquisition, by the owner of that acquisition.
      LOCALLOCK* lock = nullptr;
      LockAcquireExtended(&tag, mode, false, true, true, &lock, false);
      for (int64 count = lock->nLocks; count > 0; --count) {
        CurrentResourceOwner = lock->lockOwners[0].owner;
        LockRelease(&tag, mode, false);
      }
      CurrentResourceOwner = caller_owner;
    }
  });
}

void release_share_locks(std::span<const Oid> relation_oids) {
  std::vector<RelationLock> locks;
  for (const Oid relation_oid : relation_oids) locks.push_back({relation_oid});
  release_locks(locks);
}

bool is_blocking_process(int pid, std::optional<LockTagType> lock_type) {
  for (const PGPROC& process : std::span(ProcGlobal->allProcs, MaxBackends)) {
    const uint32 wait_event = process.wait_event_info;
    if (lock_type ? wait_event != (PG_WAIT_LOCK | *lock_type) : process.waitLock == nullptr)
      continue;
    ArrayType* array =
        DatumGetArrayTypeP(DirectFunctionCall1(pg_blocking_pids, Int32GetDatum(process.pid)));
    const std::span pids(reinterpret_cast<const int32*>(ARR_DATA_PTR(array)),
                         ArrayGetNItems(ARR_NDIM(array), ARR_DIMS(array)));
    if (std::ranges::count(pids, pid) > 0) return true;
  }
  return false;
}

}  // namespace mpp

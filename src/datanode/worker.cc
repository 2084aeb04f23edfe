#include "datanode/worker.h"

#include "postgres/error_boundary.h"

extern "C" {
#include "access/xact.h"
#include "postmaster/bgworker.h"
#include "postmaster/interrupt.h"
#include "storage/ipc.h"
#include "storage/latch.h"
#include "storage/pmsignal.h"
#include "utils/guc.h"
#include "utils/wait_classes.h"
}

namespace mpp {

void register_worker(const char* name, const char* function_name, bool starts_in_recovery) {
  BackgroundWorker worker{};
  worker.bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION;
  worker.bgw_start_time =
      starts_in_recovery ? BgWorkerStart_ConsistentState : BgWorkerStart_RecoveryFinished;
  worker.bgw_restart_time = 1;
  strlcpy(worker.bgw_name, name, sizeof worker.bgw_name);
  strlcpy(worker.bgw_type, name, sizeof worker.bgw_type);
  strlcpy(worker.bgw_library_name, "pg_mpp", sizeof worker.bgw_library_name);
  strlcpy(worker.bgw_function_name, function_name, sizeof worker.bgw_function_name);
  RegisterBackgroundWorker(&worker);
}

void connect_worker(const char* database_name) {
  pqsignal(SIGHUP, SignalHandlerForConfigReload);
  BackgroundWorkerUnblockSignals();
  BackgroundWorkerInitializeConnection(database_name, nullptr, 0);
  // The settings meant for sessions are the same on all servers, and must not affect a worker.
  for (const auto& [name, value] : {std::pair{"default_transaction_isolation", "read committed"},
                                    {"default_transaction_read_only", "off"},
                                    {"lock_timeout", "0"},
                                    {"search_path", "pg_catalog"},
                                    {"synchronous_commit", "off"},
                                    {"transaction_timeout", "0"}}) {
    SetConfigOption(name, value, PGC_SUSET, PGC_S_OVERRIDE);
  }
}

void run_in_transaction(absl::FunctionRef<void()> function) {
  call_postgres(StartTransactionCommand);
  try {
    function();
    call_postgres(CommitTransactionCommand);
  } catch (...) {
    const ErrorInfo info = describe_current_exception();
    call_postgres(AbortCurrentTransaction);
    // The data of a PostgresError was in the transaction's memory.
    throw Error(info);
  }
}

void wait_for_event(std::chrono::milliseconds timeout, int socket, int socket_events) {
  call_postgres([&] {
    constexpr int kEvents = WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH;
    if (socket_events != 0) {
      WaitLatchOrSocket(MyLatch, kEvents | socket_events, socket, timeout.count(),
                        PG_WAIT_EXTENSION);
    } else if (timeout.count() > 0) {
      WaitLatch(MyLatch, kEvents, timeout.count(), PG_WAIT_EXTENSION);
    }
    ResetLatch(MyLatch);
    // A wait that finds the latch set does not look at the postmaster.
    if (!PostmasterIsAlive()) proc_exit(1);
    CHECK_FOR_INTERRUPTS();
    if (ConfigReloadPending) {
      ConfigReloadPending = false;
      ProcessConfigFile(PGC_SIGHUP);
    }
  });
}

}  // namespace mpp

#include "coordinator/derived/worker/worker_process.h"

#include "coordinator/derived_catalog/worker_requests.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xact.h"
#include "pgstat.h"
#include "postmaster/interrupt.h"
#include "storage/latch.h"
#include "tcop/tcopprot.h"
#include "utils/guc.h"
}

namespace mpp {

BackgroundWorker describe_worker(const char* name, const char* function_name) {
  BackgroundWorker worker{};
  worker.bgw_flags = BGWORKER_SHMEM_ACCESS | BGWORKER_BACKEND_DATABASE_CONNECTION;
  worker.bgw_start_time = BgWorkerStart_RecoveryFinished;
  worker.bgw_restart_time = BGW_NEVER_RESTART;
  strlcpy(worker.bgw_name, name, sizeof worker.bgw_name);
  strlcpy(worker.bgw_type, name, sizeof worker.bgw_type);
  strlcpy(worker.bgw_library_name, "pg_mpp", sizeof worker.bgw_library_name);
  strlcpy(worker.bgw_function_name, function_name, sizeof worker.bgw_function_name);
  return worker;
}

void connect_worker(Oid database_oid, const char* query_priority) {
  pqsignal(SIGTERM, die);
  pqsignal(SIGHUP, SignalHandlerForConfigReload);
  // A new worker ignores SIGHUP until here, so it may have missed a reload since its fork.
  ConfigReloadPending = true;
  BackgroundWorkerUnblockSignals();
  BackgroundWorkerInitializeConnectionByOid(database_oid, InvalidOid, BGWORKER_BYPASS_ALLOWCONN);
  // The owner of the database can change the defaults.
  for (const auto& [name, value] : {std::pair("search_path", "pg_catalog, pg_temp"),
                                    {"default_transaction_isolation", "read committed"},
                                    {"default_transaction_read_only", "off"},
                                    {"transaction_timeout", "0"},
                                    {"lock_timeout", "1min"},
                                    {"exit_on_error", "off"},
                                    {"mpp.priority", query_priority}}) {
    SetConfigOption(name, value, PGC_SUSET, PGC_S_OVERRIDE);
  }
}

std::optional<ErrorInfo> try_transaction(const std::string& activity,
                                         absl::FunctionRef<void()> function) {
  std::optional<ErrorInfo> error;
  try {
    // call_cpp() turns every kind of exception into a PostgreSQL error.
    call_postgres([&] {
      SetCurrentStatementStartTimestamp();
      pgstat_report_activity(STATE_RUNNING, activity.c_str());
      StartTransactionCommand();
      PushActiveSnapshot(GetTransactionSnapshot());
      call_cpp(function);
      PopActiveSnapshot();
      CommitTransactionCommand();
    });
  } catch (const Error& exception) {
    error = exception.get_info();
  }
  call_postgres([&] {
    if (error) AbortOutOfAnyTransaction();
    pgstat_report_activity(STATE_IDLE, nullptr);
    pgstat_report_stat(false);
  });
  return error;
}

void wait_for_work(std::optional<std::chrono::milliseconds> timeout) {
  call_postgres([&] {
    WaitLatch(MyLatch, WL_LATCH_SET | WL_EXIT_ON_PM_DEATH | (timeout ? WL_TIMEOUT : 0),
              timeout ? timeout->count() : -1, PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
    HOLD_CANCEL_INTERRUPTS();
    QueryCancelPending = false;
    CHECK_FOR_INTERRUPTS();
    RESUME_CANCEL_INTERRUPTS();
    if (ConfigReloadPending) {
      ConfigReloadPending = false;
      ProcessConfigFile(PGC_SIGHUP);
    }
  });
}

void sleep_in_worker(std::chrono::milliseconds duration) {
  // A message from a data node can leave the latch set.
  const auto end_time = std::chrono::steady_clock::now() + duration;
  while (std::chrono::steady_clock::now() < end_time) wait_for_work(duration);
}

bool must_release_worker_slot(std::chrono::steady_clock::time_point start_time) {
  constexpr std::chrono::seconds kWorkerTimeSlice{2};
  return get_launcher_state().is_worker_slot_needed &&
         std::chrono::steady_clock::now() >= start_time + kWorkerTimeSlice;
}

}  // namespace mpp

// The stages of a utility statement.

#include <utility>

#include "coordinator/access/statement_snapshot.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/ddl/dump_restore.h"
#include "coordinator/ddl/temporary_tables.h"
#include "coordinator/ddl/utility_statement.h"
#include "coordinator/derived/copy_ddl/copy_statements.h"
#include "coordinator/derived/partition_ddl/partition_statements.h"
#include "coordinator/derived/view_ddl/view_creation.h"
#include "coordinator/derived/view_ddl/view_statements.h"
#include "coordinator/failover/result_gate.h"
#include "coordinator/failover/tablespace_check.h"
#include "coordinator/hooks/hooks.h"
#include "coordinator/load/copy_statement.h"
#include "coordinator/query/changes/time_travel.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/query/executor/rescans.h"
#include "coordinator/query/planning/late_renames.h"
#include "coordinator/time_travel/partition_reads.h"
#include "coordinator/time_travel/past_table.h"
#include "coordinator/write/foreign_commits.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/error_boundary.h"

namespace mpp {
namespace {

// The hooks of the libraries that were loaded earlier. Each may be null.
struct {
  ProcessUtility_hook_type process_utility;
} previous_hooks;

void run_postgres_utility(UtilityCall original_call) {
  run_with_renewable_snapshot(original_call, [](UtilityCall call) {
    run_with_statement_snapshot([&] {
      get_hook_or(previous_hooks.process_utility, standard_ProcessUtility)(
          call.plan, call.query_text, call.is_read_only_tree, call.context, call.parameters,
          call.environment, call.receiver, call.completion);
    });
  });
  // SET TRANSACTION SNAPSHOT installs a snapshot that may be older than the floor.
  register_held_snapshots();
}

void run_table_ddl(UtilityCall call) {
  run_ddl_statement(
      call, [](UtilityCall last_call) { record_column_rename(last_call, run_postgres_utility); });
}

void run_copy_or_ddl(UtilityCall original_call) {
  Node* statement = original_call.plan->utilityStmt;
  run_copy_statement(original_call, [](UtilityCall call) {
    adapt_temporary_table_statement(call, [](UtilityCall ddl_call) {
      run_view_creation(ddl_call, [](UtilityCall other_call) {
        run_partition_ddl(other_call,
                          [](UtilityCall last_call) { run_copy_ddl(last_call, run_table_ddl); });
      });
    });
  });
}

void run_adapted_utility(UtilityCall original_call) {
  adapt_restored_statement(original_call, [](UtilityCall call) {
    // An export may not reach run_postgres_utility().
    if (!IsA(call.plan->utilityStmt, CopyStmt)) return run_copy_or_ddl(call);
    run_with_renewable_snapshot(call, run_copy_or_ddl);
  });
}

void process_utility(PlannedStmt* plan, const char* query_text, bool is_read_only_tree,
                     ProcessUtilityContext context, ParamListInfo parameters,
                     ::QueryEnvironment* environment, DestReceiver* receiver,
                     QueryCompletion* completion) {
  const bool may_write_foreign_table =
      IsA(plan->utilityStmt, CopyStmt) || IsA(plan->utilityStmt, TruncateStmt);
  request_utility_confirmation(plan);
  refuse_shared_tablespace(*plan);
  prepare_past_utility(plan->utilityStmt);
  note_snapshot_import(plan->utilityStmt);
  call_cpp([&] { prepare_for_utility_statement(plan->utilityStmt); });
  prepare_scans_for_ddl(plan->utilityStmt);
  track_utility_run(plan->utilityStmt, [&] {
    run_view_statement({plan, query_text, is_read_only_tree, context, parameters, environment,
                        receiver, completion},
                       run_adapted_utility);
  });
  forget_late_renames();
  if (may_write_foreign_table) precede_foreign_commits(handle_early_pre_commit);
}

}  // namespace

void install_utility_hooks() {
  previous_hooks = {std::exchange(ProcessUtility_hook, process_utility)};
}

}  // namespace mpp

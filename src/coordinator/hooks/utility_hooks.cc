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
#include "coordinator/server_guards/commit_order.h"
#include "coordinator/time_travel/partition_reads.h"
#include "coordinator/time_travel/past_table.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/error_boundary.h"

namespace mpp {
namespace {

// The hooks of the libraries that were loaded earlier. Each may be null.
struct {
  ProcessUtility_hook_type process_utility;
} previous_hooks;

void run_postgres_utility(UtilityCall call) {
  get_hook_or(previous_hooks.process_utility, standard_ProcessUtility)(
      call.plan, call.query_text, call.is_read_only_tree, call.context, call.parameters,
      call.environment, call.receiver, call.completion);
}

void request_confirmation(UtilityCall call) { request_utility_confirmation(call.plan); }

void check_tablespace(UtilityCall call) { refuse_shared_tablespace(*call.plan); }

void prepare_buffered_writes(const Node* statement) {
  call_cpp([&] { prepare_for_utility_statement(statement); });
}

void order_votes_after_foreign_write(UtilityCall call, UtilityStage next_stage) {
  const NodeTag tag = nodeTag(call.plan->utilityStmt);
  next_stage(call);
  if (tag == T_CopyStmt || tag == T_TruncateStmt) vote_before_foreign_commits();
}

// An export may not reach the last stages.
void run_copy_with_renewable_snapshot(UtilityCall call, UtilityStage next_stage) {
  if (!IsA(call.plan->utilityStmt, CopyStmt)) return next_stage(call);
  run_with_renewable_snapshot(call, next_stage);
}

constexpr Stage<UtilityCall> kUtilityStages[] = {
    order_votes_after_foreign_write,
    // Precedes the next stage, which defers cancels.
    run_before<order_prepared_commit>,
    run_before<request_confirmation>,
    run_before<check_tablespace>,
    run_before<prepare_past_utility>,
    run_before<note_snapshot_import>,
    run_before<prepare_buffered_writes>,
    run_before<prepare_scans_for_ddl>,
    run_after<forget_late_renames>,
    run_around<track_utility_run>,
    // Each stage from here on may change the statement, or run it without the later ones.
    run_view_statement,
    adapt_restored_statement,
    run_copy_with_renewable_snapshot,
    run_copy_statement,
    adapt_temporary_table_statement,
    run_view_creation,
    run_partition_ddl,
    run_copy_ddl,
    run_ddl_statement,
    record_column_rename,
    // SET TRANSACTION SNAPSHOT installs a snapshot that may be older than the floor.
    run_after<register_held_snapshots>,
    run_with_renewable_snapshot,
    run_around<run_with_statement_snapshot>,
};

void process_utility(PlannedStmt* plan, const char* query_text, bool is_read_only_tree,
                     ProcessUtilityContext context, ParamListInfo parameters,
                     ::QueryEnvironment* environment, DestReceiver* receiver,
                     QueryCompletion* completion) {
  run_stages<kUtilityStages, run_postgres_utility>(UtilityCall{
      plan, query_text, is_read_only_tree, context, parameters, environment, receiver, completion});
}

}  // namespace

void install_utility_hooks() {
  previous_hooks = {std::exchange(ProcessUtility_hook, process_utility)};
}

}  // namespace mpp

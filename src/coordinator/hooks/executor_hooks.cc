// The stages of a plan's execution.

#include <utility>

#include "coordinator/access/fetch_stages.h"
#include "coordinator/access/index/index_checks.h"
#include "coordinator/access/open_readers.h"
#include "coordinator/access/prefetch/recheck_plan.h"
#include "coordinator/access/statement_snapshot.h"
#include "coordinator/access/statement_writes.h"
#include "coordinator/catalog/heap_conversions.h"
#include "coordinator/cluster/session/locator_stability.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/derived_catalog/write_protection.h"
#include "coordinator/failover/result_gate.h"
#include "coordinator/hooks/hooks.h"
#include "coordinator/load/copy_output.h"
#include "coordinator/load/insert_select.h"
#include "coordinator/load/result_rows.h"
#include "coordinator/modify/modify_planner.h"
#include "coordinator/modify/modify_scan.h"
#include "coordinator/query/changes/time_travel.h"
#include "coordinator/query/executor/recheck_pruning.h"
#include "coordinator/query/executor/rescans.h"
#include "coordinator/query/planning/ctid_conditions.h"
#include "coordinator/query/planning/planner_hook.h"
#include "coordinator/time_travel/partition_reads.h"
#include "coordinator/write/moved_rows.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "commands/explain.h"
#include "executor/executor.h"
}

namespace mpp {
namespace {

// The hooks of the libraries that were loaded earlier. Each may be null.
struct {
  ExecutorCheckPerms_hook_type check_permissions;
  ExecutorStart_hook_type start_executor;
  ExecutorRun_hook_type run_executor;
  ExecutorFinish_hook_type finish_executor;
  explain_per_node_hook_type explain_node;
} previous_hooks;

bool check_permissions(List* range_table, List* permissions, bool should_report_error) {
  return check_internal_writes(permissions, should_report_error) &&
         (previous_hooks.check_permissions == nullptr ||
          previous_hooks.check_permissions(range_table, permissions, should_report_error));
}

// The call of ExecutorStart, whose flags it has, or of ExecutorFinish.
struct ExecutorCall {
  QueryDesc* query;
  int flags = 0;
};

QueryDesc* get_statement(ExecutorCall call) { return call.query; }

// For a C++ function of the executor's state.
template <auto kFunction>
void call_with_executor(const QueryDesc& query) {
  call_cpp([&] { kFunction(*query.estate); });
}

void request_plan_confirmation(const QueryDesc& query) {
  request_query_confirmation(*query.plannedstmt);
}

void record_locator_use(const QueryDesc& query) {
  call_cpp([&] { note_query_start([&] { return selects_distributed_ctid(*query.plannedstmt); }); });
}

void register_reader(const QueryDesc& query) {
  call_cpp([&] { register_open_reader(query); });
}

void isolate_plan_rechecks(const QueryDesc& query) {
  call_cpp([&] { isolate_rechecks(*query.estate, query.planstate); });
}

void track_query_run(const QueryDesc& query, absl::FunctionRef<void()> run) {
  track_statement_run(query.snapshot, run);
}

void start_postgres_executor(ExecutorCall call) {
  get_hook_or(previous_hooks.start_executor, standard_ExecutorStart)(call.query, call.flags);
}

// Of the stages that run after ExecutorStart, the last in this array is the first.
constexpr Stage<ExecutorCall> kStartStages[] = {
    // A standby advances the query's snapshot here.
    run_before<request_plan_confirmation>,
    run_before<note_snapshot_use>,
    run_before<register_held_snapshots>,
    run_before<prepare_past_query>,
    run_before<note_partition_reads>,
    run_before<record_locator_use>,
    run_after<redirect_copied_rows>,
    run_after<redirect_stored_rows>,
    run_after<call_with_executor<disable_recheck_pruning>>,
    run_after<isolate_plan_rechecks>,
    run_after<call_with_executor<lock_checked_tables>>,
    run_after<register_reader>,
    run_after<call_with_executor<check_conversions_are_visible>>,
    // Partition pruning calls stable functions.
    run_around<track_query_run>,
};

void start_executor(QueryDesc* query, int flags) {
  run_stages<kStartStages, start_postgres_executor>(ExecutorCall{query, flags});
}

void run_postgres_executor(ExecutorRunCall call) {
  get_hook_or(previous_hooks.run_executor, standard_ExecutorRun)(call.query, call.direction,
                                                                 call.row_limit);
}

constexpr Stage<ExecutorRunCall> kRunStages[] = {
    // Decides whether PostgreSQL's plan runs, which the next stage prepares.
    run_before<apply_row_limit>,
    run_before<prepare_fetch>,
    run_before<redirect_result_rows>,
    // Sets QueryDesc::already_executed, which the previous stages read.
    run_before<avoid_workers_after_write>,
    run_around<run_with_statement_snapshot>,
    run_around<run_as_modification>,
    run_around<track_rechecks>,
    track_plan_run,
    track_fetch_failure,
};

void run_executor(QueryDesc* query, ScanDirection direction, uint64 row_limit) {
  run_stages<kRunStages, run_postgres_executor>(ExecutorRunCall{query, direction, row_limit});
}

void order_votes_after_modification(const QueryDesc& query) {
  if (is_modification(query)) vote_before_foreign_commits();
}

void finish_postgres_executor(ExecutorCall call) {
  get_hook_or(previous_hooks.finish_executor, standard_ExecutorFinish)(call.query);
}

constexpr Stage<ExecutorCall> kFinishStages[] = {
    run_after<order_votes_after_modification>,
    run_around<finish_statement_writes>,
    run_around<track_query_run>,
};

void finish_executor(QueryDesc* query) {
  run_stages<kFinishStages, finish_postgres_executor>(ExecutorCall{query});
}

void explain_node(PlanState* node, List* ancestors, const char* relationship, const char* plan_name,
                  ExplainState* explain) {
  call_if_set(previous_hooks.explain_node, node, ancestors, relationship, plan_name, explain);
  explain_modification(node, explain);
}

}  // namespace

void install_executor_hooks() {
  previous_hooks = {std::exchange(ExecutorCheckPerms_hook, check_permissions),
                    std::exchange(ExecutorStart_hook, start_executor),
                    std::exchange(ExecutorRun_hook, run_executor),
                    std::exchange(ExecutorFinish_hook, finish_executor),
                    std::exchange(explain_per_node_hook, explain_node)};
}

}  // namespace mpp

// The stages of a plan's execution.

#include <utility>

#include "coordinator/access/index/index_checks.h"
#include "coordinator/access/key_order/updated_keys.h"
#include "coordinator/access/open_readers.h"
#include "coordinator/access/prefetch/plan_effects.h"
#include "coordinator/access/prefetch/recheck_plan.h"
#include "coordinator/access/prefetch/row_prefetch.h"
#include "coordinator/access/statement_snapshot.h"
#include "coordinator/catalog/heap_conversions.h"
#include "coordinator/cluster/session/locator_stability.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/derived_catalog/write_protection.h"
#include "coordinator/failover/result_gate.h"
#include "coordinator/hooks/hooks.h"
#include "coordinator/load/copy_output.h"
#include "coordinator/load/insert_select.h"
#include "coordinator/modify/modify_planner.h"
#include "coordinator/modify/modify_scan.h"
#include "coordinator/query/changes/time_travel.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/query/executor/recheck_pruning.h"
#include "coordinator/query/executor/rescans.h"
#include "coordinator/query/planning/ctid_conditions.h"
#include "coordinator/query/planning/planner_hook.h"
#include "coordinator/time_travel/partition_reads.h"
#include "coordinator/write/foreign_commits.h"
#include "coordinator/write/moved_rows.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/cursor_failures.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "commands/explain.h"
#include "executor/executor.h"
#include "tcop/pquery.h"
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

void start_executor(QueryDesc* query, int flags) {
  request_query_confirmation(*query->plannedstmt);
  note_snapshot_use();
  register_held_snapshots();
  prepare_past_query(*query);
  note_partition_reads(*query);
  call_cpp(
      [&] { note_query_start([&] { return selects_distributed_ctid(*query->plannedstmt); }); });
  // Partition pruning calls stable functions.
  track_statement_run(query->snapshot, [&] {
    get_hook_or(previous_hooks.start_executor, standard_ExecutorStart)(query, flags);
  });
  call_cpp([&] {
    check_conversions_are_visible(*query->estate);
    register_open_reader(*query);
    lock_checked_tables(*query->estate);
    isolate_rechecks(*query->estate, query->planstate);
  });
  disable_recheck_pruning(*query->estate);
  redirect_stored_rows(query);
  redirect_copied_rows(query);
}

bool is_modification(const QueryDesc* query) {
  return query->operation != CMD_SELECT || query->plannedstmt->hasModifyingCTE;
}

// After an error, the end of the subtransaction removes the entry.
void run_as_modification(const QueryDesc* query, absl::FunctionRef<void()> run) {
  if (!is_modification(query)) return run();
  call_cpp([] {
    get_transaction_writes().running_modifications.push_back(GetCurrentSubTransactionId());
  });
  run();
  get_transaction_writes().running_modifications.pop_back();
}

void run_executor(QueryDesc* query, ScanDirection direction, uint64 row_limit) {
  if (row_limit != 0) apply_row_limit(query->planstate);
  if (!ScanDirectionIsNoMovement(direction)) {
    if (EngineScan* scan = find_engine_scan(query->planstate); scan != nullptr && row_limit == 0) {
      scan->expect_all_rows();
    }
    if (ActivePortal != nullptr && ActivePortal->queryDesc == query) {
      start_cursor_fetch(query->planstate, row_limit != 0 && !query->already_executed);
    }
    install_row_prefetch(query, row_limit == 0);
  }
  avoid_workers_after_write(query);
  const auto run_plan = [&] {
    const bool is_cursor = ActivePortal != nullptr && ActivePortal->queryDesc == query;
    track_cursor_fetch(is_cursor ? ActivePortal->createSubid : GetCurrentSubTransactionId(), [&] {
      get_hook_or(previous_hooks.run_executor, standard_ExecutorRun)(query, direction, row_limit);
    });
  };
  const auto find_effect = [&] { return find_plan_effect(query->planstate); };
  run_with_statement_snapshot([&] {
    run_as_modification(query, [&] {
      track_rechecks(*query, [&] { track_statement_run(query->snapshot, run_plan, find_effect); });
    });
  });
}

// A query that a function runs for each row of an outer INSERT leaves that statement's buffer
// alone.
void complete_statement_writes(const QueryDesc* query, bool has_all_changes) {
  if (!is_modification(query)) return;
  const std::vector<SubTransactionId>& running = get_transaction_writes().running_modifications;
  const bool is_nested = !running.empty() && running.back() == GetCurrentSubTransactionId();
  call_cpp([&] {
    get_write_buffers().complete_statement(query->estate->es_output_cid, is_nested);
    if (has_all_changes) check_updated_keys(query->estate->es_output_cid);
  });
}

// Conflicts are reported before AFTER triggers run, and again after PostgreSQL has completed the
// statement's WITH queries.
void finish_executor(QueryDesc* query) {
  complete_statement_writes(query, !query->plannedstmt->hasModifyingCTE);
  run_as_modification(query, [&] {
    track_statement_run(query->snapshot, [&] {
      get_hook_or(previous_hooks.finish_executor, standard_ExecutorFinish)(query);
    });
  });
  complete_statement_writes(query, true);
  if (is_modification(query)) precede_foreign_commits(handle_early_pre_commit);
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

// Installs each of PostgreSQL's statement and transaction hooks once, and calls the extension's
// stages in order. PostgreSQL's errors pass through these frames, so none holds an object with a
// destructor.

#include <utility>

#include "coordinator/access/distinct_counts.h"
#include "coordinator/access/index/index_checks.h"
#include "coordinator/access/index/key_verification.h"
#include "coordinator/access/index/owner_evaluation.h"
#include "coordinator/access/key_order/updated_keys.h"
#include "coordinator/access/open_readers.h"
#include "coordinator/access/page_functions.h"
#include "coordinator/access/path_restriction.h"
#include "coordinator/access/prefetch/plan_effects.h"
#include "coordinator/access/prefetch/recheck_plan.h"
#include "coordinator/access/prefetch/row_prefetch.h"
#include "coordinator/access/prefetch/target_join_order.h"
#include "coordinator/access/size_functions.h"
#include "coordinator/access/statement_snapshot.h"
#include "coordinator/catalog/heap_conversions.h"
#include "coordinator/catalog/logical_decoding.h"
#include "coordinator/cluster/session/locator_stability.h"
#include "coordinator/cluster/session/transaction.h"
#include "coordinator/cluster/shared/snapshot_registry.h"
#include "coordinator/coordinator.h"
#include "coordinator/ddl/concurrent_refresh.h"
#include "coordinator/ddl/dump_restore.h"
#include "coordinator/ddl/temporary_tables.h"
#include "coordinator/ddl/unlogged_tables.h"
#include "coordinator/ddl/utility_statement.h"
#include "coordinator/derived/activity/worker_requests.h"
#include "coordinator/derived/catalog/write_protection.h"
#include "coordinator/derived/copy_ddl/copy_statements.h"
#include "coordinator/derived/partition_ddl/partition_statements.h"
#include "coordinator/derived/view_ddl/view_creation.h"
#include "coordinator/derived/view_ddl/view_statements.h"
#include "coordinator/failover/read_confirmation.h"
#include "coordinator/failover/replay_wait.h"
#include "coordinator/failover/result_gate.h"
#include "coordinator/failover/tablespace_check.h"
#include "coordinator/history/partition_reads.h"
#include "coordinator/history/past_table.h"
#include "coordinator/history/retired_storages.h"
#include "coordinator/load/copy_output.h"
#include "coordinator/load/copy_statement.h"
#include "coordinator/load/insert_select.h"
#include "coordinator/modify/modify_planner.h"
#include "coordinator/modify/modify_scan.h"
#include "coordinator/query/analysis/function_properties.h"
#include "coordinator/query/analysis/user_code_check.h"
#include "coordinator/query/binder/member_lists.h"
#include "coordinator/query/binder/partition_pruning.h"
#include "coordinator/query/changes/time_travel.h"
#include "coordinator/query/executor/engine_scan.h"
#include "coordinator/query/executor/recheck_pruning.h"
#include "coordinator/query/executor/rescans.h"
#include "coordinator/query/planning/change_expansion.h"
#include "coordinator/query/planning/ctid_conditions.h"
#include "coordinator/query/planning/late_renames.h"
#include "coordinator/query/planning/owner_planning.h"
#include "coordinator/query/planning/planner_hook.h"
#include "coordinator/query/planning/repeated_functions.h"
#include "coordinator/query/planning/view_expansion.h"
#include "coordinator/write/foreign_commits.h"
#include "coordinator/write/moved_rows.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/cursor_failures.h"
#include "postgres/error_boundary.h"
#include "postgres/origin_progress.h"

extern "C" {
#include "commands/explain.h"
#include "executor/executor.h"
#include "optimizer/paths.h"
#include "optimizer/plancat.h"
#include "optimizer/planner.h"
#include "parser/analyze.h"
#include "tcop/pquery.h"
}

namespace mpp {
namespace {

// The hooks of the libraries that were loaded earlier. Each may be null.
struct {
  post_parse_analyze_hook_type analyze_query;
  needs_fmgr_hook_type needs_function_hook;
  fmgr_hook_type observe_function;
  planner_hook_type plan_statement;
  get_relation_info_hook_type describe_relation;
  set_rel_pathlist_hook_type set_relation_paths;
  set_join_pathlist_hook_type set_join_paths;
  ExecutorCheckPerms_hook_type check_permissions;
  ExecutorStart_hook_type start_executor;
  ExecutorRun_hook_type run_executor;
  ExecutorFinish_hook_type finish_executor;
  explain_per_node_hook_type explain_node;
  ProcessUtility_hook_type process_utility;
  object_access_hook_type observe_object;
} previous_hooks;

template <typename Hook>
Hook get_hook_or(Hook hook, Hook standard_function) {
  return hook != nullptr ? hook : standard_function;
}

void call_if_set(auto hook, auto... arguments) {
  if (hook != nullptr) hook(arguments...);
}

void analyze_query(ParseState* state, Query* query, JumbleState* jumble) {
  call_if_set(previous_hooks.analyze_query, state, query, jumble);
  redirect_utility_size_functions(query->utilityStmt);
  track_row_types(query);
}

bool needs_function_hook(Oid function_oid) {
  note_foreign_data_handler(function_oid);
  return is_tracked_function(function_oid) ||
         (previous_hooks.needs_function_hook != nullptr &&
          previous_hooks.needs_function_hook(function_oid)) ||
         may_call_size_function(function_oid) || is_repeated_function(function_oid) ||
         is_page_function(function_oid);
}

void observe_function(FmgrHookEventType event, FmgrInfo* function, Datum* hook_state) {
  call_if_set(previous_hooks.observe_function, event, function, hook_state);
  track_page_function(event, *function);
  track_function_call(event);
  if (event == FHET_START) check_function_path();
}

PlannedStmt* run_postgres_planner(PlannerCall call) {
  return plan_table_copy_as_owner(call.query, [&] {
    return get_hook_or(previous_hooks.plan_statement, standard_planner)(
        call.query, call.query_text, call.cursor_options, call.parameters);
  });
}

PlannedStmt* plan_adapted_query(Query* query, const char* query_text, int cursor_options,
                                ParamListInfo parameters) {
  redirect_size_functions(as_node(query));
  query = simplify_concurrent_refresh(query);
  guard_ctid_conditions(query);
  const Oid change_function_oid = expand_change_calls(query);
  const ViewDependencies views = expand_incremental_views(query);
  check_past_groupings(query);
  push_down_target_list(query);
  PlannedStmt* plan = plan_for_parameters(parameters, [&] {
    return plan_with_repeated_functions(query, [&] {
      return plan_modification(
          {query, query_text, cursor_options, parameters},
          [](PlannerCall call) { return plan_distributed_query(call, run_postgres_planner); });
    });
  });
  if (change_function_oid != InvalidOid) add_change_dependencies(plan, change_function_oid);
  plan->relationOids = list_concat(plan->relationOids, views.relation_oids);
  plan->dependsOnRole |= views.relation_oids != NIL;
  check_past_plan(plan);
  return plan;
}

PlannedStmt* plan_statement(Query* query, const char* query_text, int cursor_options,
                            ParamListInfo parameters) {
  prepare_past_planning();
  return plan_with_replay_exemption(query, [&] {
    return plan_with_current_storages(query, [&](Query* current_query) {
      return plan_with_consistent_members(current_query, [&](Query* attempted_query) {
        return plan_adapted_query(attempted_query, query_text, cursor_options, parameters);
      });
    });
  });
}

void describe_relation(PlannerInfo* root, Oid relation_oid, bool has_children,
                       RelOptInfo* relation) {
  call_if_set(previous_hooks.describe_relation, root, relation_oid, has_children, relation);
  refuse_unexpanded_view(*root->parse, static_cast<int>(relation->relid));
  guard_inlined_ctid_conditions(root, *relation);
  hide_index_scans(relation_oid, relation);
  hide_current_constraints(*root->parse, relation_oid, relation);
  if (relation->part_scheme != nullptr) check_repeated_partitions(root, relation_oid, relation);
}

void set_relation_paths(PlannerInfo* root, RelOptInfo* relation, Index index,
                        RangeTblEntry* entry) {
  record_expanded_members(root, *relation, *entry);
  restrict_paths(root, relation, entry);
  call_if_set(previous_hooks.set_relation_paths, root, relation, index, entry);
  add_engine_path(root, relation, entry);
}

void set_join_paths(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner,
                    ::JoinType type, JoinPathExtraData* extra) {
  call_if_set(previous_hooks.set_join_paths, root, join, outer, inner, type, extra);
  keep_target_order(root, join, outer, inner, type, extra);
}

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

// Whether the current transaction has passed collect_commit_votes().
bool are_votes_collected = false;

// All that can fail a commit, other than a cancel.
void collect_commit_votes() {
  if (std::exchange(are_votes_collected, true)) return;
  // A replication worker completes no statement.
  call_cpp([] { verify_new_keys(FirstCommandId); });
  finish_ddl_transaction();
  track_commit_phase(true);
  await_confirmation_before_commit();
  call_cpp([] {
    store_distinct_counts();
    log_undecodable_changes();
    prepare_commit();
  });
}

void handle_early_pre_commit(XactEvent /*event*/, void* /*argument*/) {
  run_without_origin_progress(collect_commit_votes);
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
    verify_new_keys(query->estate->es_output_cid);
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
  const bool is_load = IsA(statement, CopyStmt) && castNode(CopyStmt, statement)->is_from;
  const CommandId command_id = GetCurrentCommandId(false);
  run_copy_statement(original_call, [](UtilityCall call) {
    adapt_temporary_table_statement(call, [](UtilityCall ddl_call) {
      run_view_creation(ddl_call, [](UtilityCall other_call) {
        run_partition_ddl(other_call,
                          [](UtilityCall last_call) { run_copy_ddl(last_call, run_table_ddl); });
      });
    });
  });
  if (is_load) call_cpp([&] { verify_new_keys(command_id); });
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

void observe_object(ObjectAccessType access, Oid class_oid, Oid object_oid, int column_number,
                    void* argument) {
  call_if_set(previous_hooks.observe_object, access, class_oid, object_oid, column_number,
              argument);
  if (access == OAT_FUNCTION_EXECUTE) {
    check_user_code(object_oid);
    request_function_confirmation(object_oid);
    note_function_initialization(object_oid);
    note_random_seed(object_oid);
    prevent_past_writes();
  }
  if (access == OAT_NAMESPACE_SEARCH) {
    await_replay_before_lookup();
    // The computation of the search path does not ask for errors, and would lose an invalidation.
    if (as<ObjectAccessNamespaceSearch>(argument)->ereport_on_violation)
      refresh_caches_for_lookup(object_oid);
  }
  check_internal_access(access, object_oid);
  note_object_access(access, class_oid, object_oid, column_number);
  if (class_oid != RelationRelationId || column_number != 0) return;
  if (access == OAT_POST_CREATE) update_local_label(object_oid);
  if (access == OAT_DROP) call_cpp([&] { record_table_drop(object_oid); });
  note_derived_relation_access(access, object_oid);
}

void process_transaction_event(XactEvent event) {
  if (event == XACT_EVENT_PRE_COMMIT) {
    collect_commit_votes();
    return call_cpp(prepare_commit_decision);
  }
  are_votes_collected = false;
  if (event == XACT_EVENT_PRE_PREPARE) finish_ddl_transaction();
  track_commit_phase(false);
  switch (event) {
    case XACT_EVENT_PRE_PREPARE:
      return call_cpp(refuse_prepare_transaction);
    case XACT_EVENT_PARALLEL_PRE_COMMIT:
      return;
    default:
      if (event == XACT_EVENT_COMMIT) note_confirmed_commit();
      discard_transaction_writes();
      discard_postponed_tables();
      discard_updated_keys(TopSubTransactionId);
      discard_index_checks(TopSubTransactionId);
      discard_distinct_counts();
      end_transaction(event == XACT_EVENT_COMMIT);
      unregister_transaction_snapshots();
      reset_replay_wait();
      reset_time_travel();
      reset_late_renames();
      reset_partition_reads();
      signal_transaction_end(event == XACT_EVENT_COMMIT);
  }
}

void handle_transaction_event(XactEvent event, void* /*argument*/) {
  run_without_origin_progress([&] { process_transaction_event(event); });
}

void observe_subtransaction(SubXactEvent event, SubTransactionId subtransaction_id,
                            SubTransactionId /*parent_id*/, void* /*argument*/) {
  if (event == SUBXACT_EVENT_ABORT_SUB) {
    discard_subtransaction_writes(subtransaction_id);
    discard_updated_keys(subtransaction_id);
    discard_index_checks(subtransaction_id);
    discard_distinct_counts();
  }
  call_cpp([&] { handle_subtransaction_event(event, subtransaction_id); });
}

}  // namespace

void initialize_statements() {
  initialize_queries();
  initialize_modifications();
  initialize_late_renames();
  define_copy_settings();
  define_time_travel_settings();
  register_placement_label_provider();
  register_decoding_resource_manager();
  set_write_callbacks([] { get_write_buffers().flush_all(); },
                      [] { get_write_buffers().send_final_requests(); });
  previous_hooks = {std::exchange(post_parse_analyze_hook, analyze_query),
                    std::exchange(needs_fmgr_hook, needs_function_hook),
                    std::exchange(fmgr_hook, observe_function),
                    std::exchange(planner_hook, plan_statement),
                    std::exchange(get_relation_info_hook, describe_relation),
                    std::exchange(set_rel_pathlist_hook, set_relation_paths),
                    std::exchange(set_join_pathlist_hook, set_join_paths),
                    std::exchange(ExecutorCheckPerms_hook, check_permissions),
                    std::exchange(ExecutorStart_hook, start_executor),
                    std::exchange(ExecutorRun_hook, run_executor),
                    std::exchange(ExecutorFinish_hook, finish_executor),
                    std::exchange(explain_per_node_hook, explain_node),
                    std::exchange(ProcessUtility_hook, process_utility),
                    std::exchange(object_access_hook, observe_object)};
  RegisterXactCallback(handle_transaction_event, nullptr);
  RegisterSubXactCallback(observe_subtransaction, nullptr);
}

}  // namespace mpp

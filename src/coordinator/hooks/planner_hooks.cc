// The stages of parse analysis and planning.

#include <utility>

#include "coordinator/access/path_restriction.h"
#include "coordinator/access/prefetch/target_join_order.h"
#include "coordinator/access/size_functions.h"
#include "coordinator/access/statement_snapshot.h"
#include "coordinator/ddl/concurrent_refresh.h"
#include "coordinator/failover/replay_wait.h"
#include "coordinator/hooks/hooks.h"
#include "coordinator/load/insert_select.h"
#include "coordinator/load/parquet_inference.h"
#include "coordinator/modify/modify_planner.h"
#include "coordinator/query/binder/member_lists.h"
#include "coordinator/query/binder/partition_pruning.h"
#include "coordinator/query/changes/time_travel.h"
#include "coordinator/query/planning/change_expansion.h"
#include "coordinator/query/planning/ctid_conditions.h"
#include "coordinator/query/planning/owner_planning.h"
#include "coordinator/query/planning/planner_hook.h"
#include "coordinator/query/planning/repeated_functions.h"
#include "coordinator/query/planning/union_rechecks.h"
#include "coordinator/query/planning/view_expansion.h"
#include "coordinator/server_guards/merge_actions.h"
#include "coordinator/server_guards/range_pruning.h"
#include "coordinator/server_guards/upsert_checks.h"

extern "C" {
#include "optimizer/paths.h"
#include "optimizer/plancat.h"
#include "optimizer/planner.h"
#include "parser/analyze.h"
}

namespace mpp {
namespace {

// The hooks of the libraries that were loaded earlier. Each may be null.
struct {
  post_parse_analyze_hook_type analyze_query;
  planner_hook_type plan_statement;
  get_relation_info_hook_type describe_relation;
  set_rel_pathlist_hook_type set_relation_paths;
  set_join_pathlist_hook_type set_join_paths;
} previous_hooks;

void analyze_query(ParseState* state, Query* query, JumbleState* jumble) {
  expand_parquet_calls(state, query);
  call_if_set(previous_hooks.analyze_query, state, query, jumble);
  redirect_utility_size_functions(query->utilityStmt);
  track_row_types(query);
}

PlannedStmt* run_postgres_planner(PlannerCall call) {
  return get_hook_or(previous_hooks.plan_statement, standard_planner)(
      call.query, call.query_text, call.cursor_options, call.parameters);
}

// For a function that may call the remaining stages several times, each with a copy of the query.
template <auto kFunction>
PlannedStmt* run_attempts(PlannerCall call, PlannerStage next_stage) {
  return kFunction(call.query, [&](Query* query) {
    return next_stage({query, call.query_text, call.cursor_options, call.parameters});
  });
}

template <auto kFunction>
PlannedStmt* replace_query(PlannerCall call, PlannerStage next_stage) {
  call.query = kFunction(call.query);
  return next_stage(call);
}

template <auto kFunction>
PlannedStmt* check_plan(PlannerCall call, PlannerStage next_stage) {
  PlannedStmt* plan = next_stage(call);
  kFunction(plan);
  return plan;
}

void redirect_query_size_functions(Query* query) { redirect_size_functions(as_node(query)); }

PlannedStmt* plan_for_call_parameters(PlannerCall call, PlannerStage next_stage) {
  return plan_for_parameters(call.parameters, [&] { return next_stage(call); });
}

constexpr Stage<PlannerCall, PlannedStmt*> kPlannerStages[] = {
    run_before<prepare_past_planning>,
    run_around<plan_with_replay_exemption>,
    // These two precede every stage that changes the query.
    run_attempts<plan_with_current_storages>,
    run_attempts<plan_with_consistent_members>,
    // Needs the dependencies that the expansions add to the plan.
    check_plan<check_past_plan>,
    // Adds the conditions of views, which the later stages must see.
    plan_with_upsert_checks,
    run_before<redirect_query_size_functions>,
    replace_query<simplify_concurrent_refresh>,
    // Precedes the expansions, whose own uses of ctids need no guard.
    run_before<guard_ctid_conditions>,
    plan_with_change_scans,
    plan_with_expanded_views,
    // Needs the expanded views.
    run_before<check_past_groupings>,
    run_before<push_down_target_list>,
    plan_for_call_parameters,
    // Compares arguments by the values of the parameters.
    run_around<plan_with_repeated_functions>,
    // Adds a plan for the data nodes above the one that the later stages make.
    plan_modification,
    // The later stages get only what the data nodes cannot run.
    plan_distributed_query,
    run_before<guard_merge_actions>,
    plan_with_separate_unions,
    run_around<plan_table_copy_as_owner>,
};

PlannedStmt* plan_statement(Query* query, const char* query_text, int cursor_options,
                            ParamListInfo parameters) {
  return run_stages<kPlannerStages, run_postgres_planner>(
      PlannerCall{query, query_text, cursor_options, parameters});
}

void describe_relation(PlannerInfo* root, Oid relation_oid, bool has_children,
                       RelOptInfo* relation) {
  call_if_set(previous_hooks.describe_relation, root, relation_oid, has_children, relation);
  refuse_unexpanded_view(*root->parse, static_cast<int>(relation->relid));
  guard_inlined_ctid_conditions(root, *relation);
  hide_index_scans(relation_oid, relation);
  hide_current_constraints(*root->parse, relation_oid, relation);
  guard_range_pruning(relation);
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

}  // namespace

void install_planner_hooks() {
  previous_hooks = {std::exchange(post_parse_analyze_hook, analyze_query),
                    std::exchange(planner_hook, plan_statement),
                    std::exchange(get_relation_info_hook, describe_relation),
                    std::exchange(set_rel_pathlist_hook, set_relation_paths),
                    std::exchange(set_join_pathlist_hook, set_join_paths)};
}

}  // namespace mpp

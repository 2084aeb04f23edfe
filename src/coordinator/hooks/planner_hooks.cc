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
#include "coordinator/modify/modify_planner.h"
#include "coordinator/query/binder/member_lists.h"
#include "coordinator/query/binder/partition_pruning.h"
#include "coordinator/query/changes/time_travel.h"
#include "coordinator/query/planning/change_expansion.h"
#include "coordinator/query/planning/ctid_conditions.h"
#include "coordinator/query/planning/owner_planning.h"
#include "coordinator/query/planning/planner_hook.h"
#include "coordinator/query/planning/repeated_functions.h"
#include "coordinator/query/planning/view_expansion.h"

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
  call_if_set(previous_hooks.analyze_query, state, query, jumble);
  redirect_utility_size_functions(query->utilityStmt);
  track_row_types(query);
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

}  // namespace

void install_planner_hooks() {
  previous_hooks = {std::exchange(post_parse_analyze_hook, analyze_query),
                    std::exchange(planner_hook, plan_statement),
                    std::exchange(get_relation_info_hook, describe_relation),
                    std::exchange(set_rel_pathlist_hook, set_relation_paths),
                    std::exchange(set_join_pathlist_hook, set_join_paths)};
}

}  // namespace mpp

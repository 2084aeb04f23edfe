#include "common/interrupts.h"
#include "coordinator/coordinator.h"
#include "coordinator/query/planning/query_splitter.h"
#include "coordinator/query/planning/scan_paths.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/query/scan_plan.h"
#include "coordinator/query/session_memory.h"

extern "C" {
#include "optimizer/paths.h"
#include "optimizer/planner.h"
}

namespace mpp {
namespace {

planner_hook_type previous_planner_hook = nullptr;
set_rel_pathlist_hook_type previous_pathlist_hook = nullptr;
// Of the statement that the host planner is planning.
const char* current_fallback_reason = nullptr;

PlannedStmt* run_host_planner(Query* query, const char* query_string, int cursor_options,
                              ParamListInfo parameters, const char* fallback_reason) {
  const char* const enclosing_reason = current_fallback_reason;
  PlannedStmt* volatile statement = nullptr;
  current_fallback_reason = fallback_reason;
  PG_TRY();
  {
    statement = (previous_planner_hook != nullptr ? previous_planner_hook : standard_planner)(
        query, query_string, cursor_options, parameters);
  }
  PG_FINALLY();
  {
    current_fallback_reason = enclosing_reason;
  }
  PG_END_TRY();
  return statement;
}

PlannedStmt* plan_statement(Query* query, const char* query_string, int cursor_options,
                            ParamListInfo parameters) {
  SplitResult split;
  if (reads_distributed_table(query)) {
    // A parallel worker has no connection to the data nodes.
    cursor_options &= ~CURSOR_OPT_PARALLEL_OK;
    if (!is_query_pushdown_enabled()) {
      split.fallback_reason = "mpp.enable_query_pushdown is off";
    } else if (const DistributedSubplan* subplan =
                   query->commandType == CMD_SELECT ? try_distribute(query, &split.fallback_reason)
                                                    : nullptr) {
      return make_distributed_statement(*subplan, cursor_options);
    } else {
      split_statement(query, split);
    }
  }
  PlannedStmt* statement =
      run_host_planner(query, query_string, cursor_options, parameters, split.fallback_reason);
  foreach_ptr(DistributedSubplan, subplan, split.subplans) {
    add_subplan_dependencies(statement, *subplan);
  }
  return statement;
}

void set_relation_paths(PlannerInfo* root, RelOptInfo* relation, Index index,
                        RangeTblEntry* entry) {
  if (previous_pathlist_hook != nullptr) previous_pathlist_hook(root, relation, index, entry);
  set_engine_path(root, relation, entry, current_fallback_reason);
}

}  // namespace

void initialize_queries() {
  define_query_settings();
  initialize_session_memory();
  set_interrupt_handler(check_for_interrupts);
  RegisterCustomScanMethods(&kQueryScanMethods);
  RegisterCustomScanMethods(&kTableScanMethods);
  previous_planner_hook = std::exchange(planner_hook, plan_statement);
  previous_pathlist_hook = std::exchange(set_rel_pathlist_hook, set_relation_paths);
}

}  // namespace mpp

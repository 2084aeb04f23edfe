#include "coordinator/query/planning/planner_hook.h"

#include "common/interrupts.h"
#include "coordinator/query/planning/query_splitter.h"
#include "coordinator/query/planning/scan_paths.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/query/scan_plan.h"
#include "coordinator/query/session_memory.h"
#include "coordinator/query/shared_broadcast_history.h"

extern "C" {
#include "optimizer/paths.h"
#include "optimizer/planner.h"
}

namespace mpp {
namespace {

// Of the statement that the PostgreSQL planner is planning.
const char* current_fallback_reason = nullptr;

PlannedStmt* run_postgres_planner(PlannerCall call, PlannerStage next_stage,
                                  const char* fallback_reason) {
  const char* const enclosing_reason = current_fallback_reason;
  PlannedStmt* volatile statement = nullptr;
  current_fallback_reason = fallback_reason;
  PG_TRY();
  {
    statement = next_stage(call);
  }
  PG_FINALLY();
  {
    current_fallback_reason = enclosing_reason;
  }
  PG_END_TRY();
  return statement;
}

}  // namespace

PlannedStmt* plan_distributed_query(PlannerCall call, PlannerStage next_stage) {
  Query* query = call.query;
  SplitResult split;
  if (reads_distributed_table(query)) {
    // A parallel worker has no connection to the data nodes.
    call.cursor_options &= ~CURSOR_OPT_PARALLEL_OK;
    if (!is_query_pushdown_enabled()) {
      split.fallback_reason = "mpp.enable_query_pushdown is off";
    } else if (const DistributedSubplan* subplan =
                   query->commandType == CMD_SELECT ? try_distribute(query, &split.fallback_reason)
                                                    : nullptr) {
      return make_distributed_statement(*subplan, call.cursor_options);
    } else {
      split_statement(query, split);
    }
  }
  PlannedStmt* statement = run_postgres_planner(call, next_stage, split.fallback_reason);
  foreach_ptr(DistributedSubplan, subplan, split.subplans) {
    add_subplan_dependencies(statement, *subplan);
  }
  return statement;
}

void add_engine_path(PlannerInfo* root, RelOptInfo* relation, RangeTblEntry* entry) {
  set_engine_path(root, relation, entry, current_fallback_reason);
}

void initialize_queries() {
  define_query_settings();
  initialize_session_memory();
  initialize_broadcast_history();
  set_interrupt_handler(check_for_interrupts);
  RegisterCustomScanMethods(&kQueryScanMethods);
  RegisterCustomScanMethods(&kTableScanMethods);
}

}  // namespace mpp

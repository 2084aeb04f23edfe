#include "coordinator/query/planning/planner_hook.h"

#include <absl/cleanup/cleanup.h>

#include "common/interrupts.h"
#include "coordinator/analysis/random_seed.h"
#include "coordinator/analysis/setting_changes.h"
#include "coordinator/cluster/shared/query_costs.h"
#include "coordinator/cluster/shared/query_history.h"
#include "coordinator/query/planning/detaching_partitions.h"
#include "coordinator/query/planning/owner_planning.h"
#include "coordinator/query/planning/query_splitter.h"
#include "coordinator/query/planning/recursion_filters.h"
#include "coordinator/query/planning/scan_paths.h"
#include "coordinator/query/planning/stable_sorts.h"
#include "coordinator/query/query_settings.h"
#include "coordinator/query/scan_plan.h"
#include "coordinator/query/session_memory.h"
#include "coordinator/query/shared_broadcast_history.h"
#include "postgres/postgres_regex.h"

extern "C" {
#include "access/xact.h"
#include "optimizer/paths.h"
#include "optimizer/planner.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

struct PlanningState {
  const char* fallback_reason = nullptr;
  List* changed_settings = NIL;
  // Set by plan_repetition().
  const PlannedStmt* repeated_statement = nullptr;
  DetachingPartitions* detaching_partitions = nullptr;
};

// Of the statement that the PostgreSQL planner is planning.
PlanningState planning_state;

// Throws PostgresError.
bool may_inline_set_function(Query* query) {
  return has_descendant(query, [](Node* node, Index) {
    const auto* call = as<FuncExpr>(node);
    return IsA(node, FuncExpr) && call->funcretset && call->funcid >= FirstNormalObjectId &&
           !analyze_function(call->funcid).is_volatile();
  });
}

PlannedStmt* run_postgres_planner(PlannerCall call, PlannerStage next_stage,
                                  const SplitResult& split) {
  const PlanningState enclosing_state = planning_state;
  PlannedStmt* volatile statement = nullptr;
  planning_state = {split.fallback_reason, split.changed_settings};
  PG_TRY();
  {
    statement = next_stage(call);
  }
  PG_FINALLY();
  {
    planning_state = enclosing_state;
  }
  PG_END_TRY();
  return statement;
}

}  // namespace

PlannedStmt* plan_distributed_query(PlannerCall call, PlannerStage next_stage) {
  Query* query = call.query;
  const bool is_distributed = reads_distributed_table(query);
  SplitResult split{.changed_settings = call_cpp([&] {
                      return is_distributed || may_inline_set_function(query)
                                 ? list_changed_settings(query)
                                 : NIL;
                    })};
  if (is_distributed) {
    // A parallel worker has no connection to the data nodes.
    call.cursor_options &= ~CURSOR_OPT_PARALLEL_OK;
    if (!is_query_pushdown_enabled() && !is_table_copy(query)) {
      split.fallback_reason = "mpp.enable_query_pushdown is off";
    } else if (const DistributedSubplan* subplan =
                   query->commandType == CMD_SELECT ? try_distribute(query, &split.fallback_reason)
                                                    : nullptr) {
      boolVal(list_nth(subplan->fields, kIsCustomPlanField)) = call.parameters != nullptr;
      return make_distributed_statement(*subplan, call.cursor_options);
    } else {
      split_statement(query, split);
      add_recursion_filters(query);
    }
  }
  PlannedStmt* statement = run_postgres_planner(call, next_stage, split);
  if (split.subplans != NIL) stabilize_sorts(statement);
  foreach_ptr(DistributedSubplan, subplan, split.subplans) {
    add_subplan_dependencies(statement, *subplan);
    statement->planTree->total_cost += estimate_subplan_cost(*subplan);
  }
  return statement;
}

PlannedStmt* plan_repetition(const Query* query, ParamListInfo parameters,
                             const PlannedStmt& statement, const List* query_fields) {
  DetachingPartitions partitions(query_fields);
  const absl::Cleanup restore_state =
      [previous = std::exchange(planning_state, {.repeated_statement = &statement,
                                                 .detaching_partitions = &partitions})] {
        planning_state = previous;
      };
  PlannedStmt* plan = plan_without_speculation(query, parameters);
  return partitions.prepare_replanning() ? plan_without_speculation(query, parameters) : plan;
}

void check_repeated_partitions(PlannerInfo* root, Oid table_oid, RelOptInfo* relation) {
  if (planning_state.detaching_partitions == nullptr) return;
  planning_state.detaching_partitions->visit_table(root, table_oid, relation);
}

void add_engine_path(PlannerInfo* root, RelOptInfo* relation, RangeTblEntry* entry) {
  if (const PlannedStmt* statement = planning_state.repeated_statement;
      statement != nullptr && relation->reloptkind == RELOPT_OTHER_MEMBER_REL &&
      entry->rtekind == RTE_RELATION &&
      OidIsValid(root->append_rel_array[relation->relid]->parent_reloid) &&
      !list_member_oid(statement->relationOids, entry->relid)) {
    mark_dummy_rel(relation);
  }
  set_engine_path(root, relation, entry, planning_state.fallback_reason,
                  planning_state.changed_settings);
}

void avoid_workers_after_write(QueryDesc* query) {
  // CREATE TABLE AS and REFRESH write only once the executor runs.
  const bool has_written = TransactionIdIsValid(GetTopTransactionIdIfAny()) ||
                           query->dest->mydest == DestIntoRel ||
                           query->dest->mydest == DestTransientRel;
  if (!query->plannedstmt->parallelModeNeeded || !has_written) return;
  // A plan has such an item for each user-defined function. ExecutorRun starts workers only for the
  // first run of a plan.
  foreach_node(PlanInvalItem, item, query->plannedstmt->invalItems) {
    query->already_executed |= item->cacheId == PROCOID;
  }
}

void initialize_queries() {
  define_query_settings();
  define_recursion_settings();
  initialize_seed_tracking();
  initialize_session_memory();
  initialize_broadcast_history();
  initialize_query_history();
  initialize_query_costs();
  set_interrupt_handler(check_for_interrupts);
  set_interruptible_searcher(search_in_postgres);
  RegisterCustomScanMethods(&kQueryScanMethods);
  RegisterCustomScanMethods(&kTableScanMethods);
}

}  // namespace mpp

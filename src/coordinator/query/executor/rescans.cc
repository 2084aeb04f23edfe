#include "coordinator/query/executor/rescans.h"

#include <utility>
#include <vector>

#include "coordinator/analysis/postgres_tree.h"

extern "C" {
#include "access/htup_details.h"
#include "catalog/pg_language_d.h"
#include "catalog/pg_proc.h"
#include "executor/executor.h"
#include "nodes/extensible.h"
#include "utils/snapmgr.h"
#include "utils/syscache.h"
}

namespace mpp {
namespace {

struct RunningStatement {
  Snapshot snapshot = nullptr;
  bool is_in_stable_function = false;
  std::optional<EffectSource> find_effect;
  std::optional<Effect> effect;
};

RunningStatement running_statement;
uint64_t statement_run_count = 0;
// For each tracked call that is running: the snapshot of its caller's statement.
std::vector<Snapshot> caller_snapshots;
// The function that the executor is about to look up.
Oid initialized_function_oid = InvalidOid;

// Searches the descendants of `plan` that run at most once if `plan` does.
bool find_single_run(const PlannedStmt& statement, Plan* plan, const Plan* node) {
  if (plan == nullptr || plan == node) return plan == node;
  check_stack_depth();
  const auto search_child = [&](Plan* child) { return find_single_run(statement, child, node); };
  const auto search_children = [&](List* children) {
    foreach_ptr(Plan, child, children) {
      if (search_child(child)) return true;
    }
    return false;
  };
  foreach_node(SubPlan, initplan, plan->initPlan) {
    if (search_child(exec_subplan_get_plan(&statement, initplan))) return true;
  }
  switch (nodeTag(plan)) {
    case T_Append:
      return search_children(as<Append>(plan)->appendplans);
    case T_MergeAppend:
      return search_children(as<MergeAppend>(plan)->mergeplans);
    case T_SubqueryScan:
      return search_child(as<SubqueryScan>(plan)->subplan);
    case T_NestLoop:
    case T_RecursiveUnion:
      return search_child(plan->lefttree);
    case T_CustomScan:
      return std::string_view(as<CustomScan>(plan)->methods->CustomName) == "MppModify" &&
             (search_children(as<CustomScan>(plan)->custom_plans) || search_child(plan->righttree));
    case T_Agg:
    case T_Group:
    case T_Hash:
    case T_HashJoin:
    case T_IncrementalSort:
    case T_Limit:
    case T_LockRows:
    case T_Material:
    case T_MergeJoin:
    case T_ModifyTable:
    case T_ProjectSet:
    case T_Result:
    case T_SetOp:
    case T_Sort:
    case T_Unique:
    case T_WindowAgg:
      return search_child(plan->lefttree) || search_child(plan->righttree);
    default:
      return false;
  }
}

}  // namespace

void track_statement_run(Snapshot snapshot, absl::FunctionRef<void()> run,
                         std::optional<EffectSource> find_effect) {
  ++statement_run_count;
  const RunningStatement enclosing_statement = running_statement;
  running_statement = {snapshot, snapshot == enclosing_statement.snapshot, find_effect};
  PG_TRY();
  {
    run();
  }
  PG_FINALLY();
  {
    running_statement = enclosing_statement;
  }
  PG_END_TRY();
}

Effect find_running_effect() {
  if (!running_statement.find_effect) return Effect::kAny;
  if (!running_statement.effect) running_statement.effect = (*running_statement.find_effect)();
  return *running_statement.effect;
}

uint64_t get_statement_run_count() { return statement_run_count; }

void track_utility_run(const Node* statement, absl::FunctionRef<void()> run) {
  const bool evaluates_rows =
      IsA(statement, AlterTableStmt) ||
      (IsA(statement, CopyStmt) && reinterpret_cast<const CopyStmt*>(statement)->is_from);
  if (!evaluates_rows || !ActiveSnapshotSet()) return run();
  track_statement_run(GetActiveSnapshot(), run);
}

void note_function_initialization(Oid function_oid) { initialized_function_oid = function_oid; }

// The planner asks the same hook, and would not inline a function that needs it.
bool is_tracked_function(Oid function_oid) {
  if (std::exchange(initialized_function_oid, InvalidOid) != function_oid ||
      function_oid < FirstNormalObjectId) {
    return false;
  }
  HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_oid));
  if (!HeapTupleIsValid(tuple)) return false;
  const auto* function = reinterpret_cast<Form_pg_proc>(GETSTRUCT(tuple));
  const bool is_tracked = function->provolatile != PROVOLATILE_VOLATILE && !function->proretset &&
                          function->prolang != INTERNALlanguageId &&
                          function->prolang != ClanguageId;
  ReleaseSysCache(tuple);
  return is_tracked;
}

void track_function_call(FmgrHookEventType event) {
  if (event == FHET_START) {
    call_cpp([] { caller_snapshots.push_back(running_statement.snapshot); });
    if (ActiveSnapshotSet()) running_statement.snapshot = GetActiveSnapshot();
    return;
  }
  running_statement.snapshot = caller_snapshots.back();
  caller_snapshots.pop_back();
}

bool is_in_stable_function() { return running_statement.is_in_stable_function; }

bool is_scanned_once(const EState& executor, const Plan* node) {
  const PlannedStmt& statement = *executor.es_plannedstmt;
  // A scrollable cursor is rewound, but a Material node at its top then returns its own rows.
  const bool is_rewound =
      (executor.es_top_eflags & EXEC_FLAG_REWIND) != 0 && !IsA(statement.planTree, Material);
  return !is_rewound && find_single_run(statement, statement.planTree, node);
}

}  // namespace mpp

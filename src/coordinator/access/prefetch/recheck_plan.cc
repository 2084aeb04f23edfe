#include "coordinator/access/prefetch/recheck_plan.h"

#include <algorithm>
#include <span>

#include "coordinator/access/prefetch/plan_effects.h"
#include "coordinator/analysis/postgres_tree.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/executor/rescans.h"

extern "C" {
#include "executor/executor.h"
#include "miscadmin.h"
#include "nodes/extensible.h"
#include "nodes/nodeFuncs.h"
}

namespace mpp {
namespace {

// The root of a recheck's plan, above PostgreSQL's own. Its callbacks are C-style code.
struct RecheckRoot {
  CustomScanState base;
  // As the previous recheck has left them.
  ParamExecData* saved_parameters;
  // The external parameters may differ from those of the previous recheck.
  bool is_rescanned;
};

void add_recheck_roots(const EState& executor, PlanState* root);

std::span<ParamExecData> get_parameters(const EState& executor) {
  return {executor.es_param_exec_vals,
          static_cast<size_t>(list_length(executor.es_plannedstmt->paramExecTypes))};
}

void save_parameters(CustomScanState* node) {
  std::ranges::copy(get_parameters(*node->ss.ps.state), as<RecheckRoot>(node)->saved_parameters);
}

// The copy of a CTE's plan would append its first rows to those that the statement has stored.
TupleTableSlot* read_original_cte(PlanState* copy) {
  const EState& parent = *copy->state->es_epq_active->parentestate;
  int index = 0;
  while (list_nth(copy->state->es_subplanstates, index) != copy) ++index;
  MemoryContext previous_context = MemoryContextSwitchTo(parent.es_query_cxt);
  TupleTableSlot* slot = ExecProcNode(as<PlanState>(list_nth(parent.es_subplanstates, index)));
  MemoryContextSwitchTo(previous_context);
  return slot;
}

// Returns whether a node at or below `node` has the WITH clause of the plan `cte`.
bool defines_cte(PlanState* node, void* cte) {
  foreach_node(SubPlanState, initplan, node->initPlan) {
    if (initplan->planstate == cte) return true;
  }
  return planstate_tree_walker(node, defines_cte, cte);
}

// Returns whether the statement's rows of `cte` are valid for any row that `recheck` evaluates.
bool can_share_cte(PlanState* cte, PlanState* recheck) {
  return bms_is_empty(cte->plan->extParam) ||
         (bms_is_subset(cte->plan->extParam, recheck->plan->extParam) &&
          !defines_cte(recheck, cte));
}

// Moves `scan` from the statement's store to one of its own executor, which is still empty.
void use_own_store(CteScanState& scan) {
  const EState* executor = scan.ss.ps.state;
  Datum& leader = executor->es_param_exec_vals[as<CteScan>(scan.ss.ps.plan)->cteParam].value;
  scan.leader = as<CteScanState>(DatumGetPointer(leader));
  if (scan.leader->ss.ps.state == executor) {
    scan.readptr = tuplestore_alloc_read_pointer(scan.leader->cte_table, scan.eflags);
    return;
  }
  leader = PointerGetDatum(scan.leader = &scan);
  scan.cte_table = tuplestore_begin_heap(true, false, work_mem);
  tuplestore_set_eflags(scan.cte_table, scan.eflags);
  scan.readptr = 0;
}

// Throws Error or PostgresError.
void isolate_ctes(PlanState* recheck) {
  for (PlanState* node : list_plan_nodes(*recheck->state, recheck)) {
    auto* scan = as<CteScanState>(node);
    if (!IsA(node, CteScanState) || scan->leader->ss.ps.state == node->state) continue;
    call_postgres([&] {
      if (!can_share_cte(scan->cteplanstate, recheck)) return use_own_store(*scan);
      ExecSetExecProcNode(scan->cteplanstate, read_original_cte);
    });
  }
}

void mark_external_parameters_changed(PlanState* node) {
  node->chgParam = bms_add_members(node->chgParam, node->plan->extParam);
}

void begin_recheck(CustomScanState* node, EState* executor, int flags) {
  Plan* plan = outerPlan(node->ss.ps.plan);
  outerPlanState(node) = ExecInitNode(plan, executor, flags);
  // The statement has run the initplans of these, and a second run might choose other rows.
  for (int id = -1; (id = bms_next_member(plan->extParam, id)) >= 0;)
    executor->es_param_exec_vals[id].execPlan = nullptr;
  auto& root = *as<RecheckRoot>(node);
  root.saved_parameters = palloc_array(ParamExecData, get_parameters(*executor).size());
  root.is_rescanned = !is_scanned_once(*executor, plan);
  // Otherwise a scan would return the rows that its original has stored for other values.
  if (root.is_rescanned) mark_external_parameters_changed(outerPlanState(node));
  call_cpp([&] {
    isolate_ctes(outerPlanState(node));
    add_recheck_roots(*executor, outerPlanState(node));
  });
  // DELETE restarts the recheck before its first run.
  save_parameters(node);
}

TupleTableSlot* run_recheck(CustomScanState* node) {
  TupleTableSlot* slot = ExecProcNode(outerPlanState(node));
  save_parameters(node);
  return slot;
}

// EvalPlanQualBegin() has just overwritten all parameters with those of the statement.
void restart_recheck(CustomScanState* node) {
  const auto& root = *as<RecheckRoot>(node);
  PlanState* child = outerPlanState(node);
  const std::span<ParamExecData> parameters = get_parameters(*child->state);
  for (int id = 0; std::cmp_less(id, parameters.size()); ++id) {
    if (!bms_is_member(id, child->plan->extParam)) parameters[id] = root.saved_parameters[id];
  }
  child->chgParam = bms_add_members(child->chgParam, node->ss.ps.chgParam);
  if (root.is_rescanned) mark_external_parameters_changed(child);
}

constexpr CustomExecMethods kExecutorMethods{
    .CustomName = "MppRecheck",
    .BeginCustomScan = begin_recheck,
    .ExecCustomScan = run_recheck,
    .EndCustomScan = [](CustomScanState* node) { ExecEndNode(outerPlanState(node)); },
    .ReScanCustomScan = restart_recheck};

Node* create_recheck_root(CustomScan* /*plan*/) {
  auto* root = palloc0_object(RecheckRoot);
  NodeSetTag(root, T_CustomScanState);
  root->base.methods = &kExecutorMethods;
  return as_node(root);
}

constexpr CustomScanMethods kPlanMethods{"MppRecheck", create_recheck_root};

// C-style code.
void add_recheck_root(EPQState& recheck) {
  auto* root = static_cast<CustomScan*>(
      MemoryContextAllocZero(recheck.parentestate->es_query_cxt, sizeof(CustomScan)));
  NodeSetTag(root, T_CustomScan);
  root->methods = &kPlanMethods;
  root->scan.plan.lefttree = recheck.plan;
  root->scan.plan.extParam = recheck.plan->extParam;
  recheck.plan = &root->scan.plan;
}

void add_recheck_roots(const EState& executor, PlanState* root) {
  for (PlanState* node : list_plan_nodes(executor, root)) {
    if (EPQState* recheck = find_recheck(node)) call_postgres([&] { add_recheck_root(*recheck); });
  }
}

}  // namespace

EPQState* find_recheck(PlanState* node) {
  if (IsA(node, LockRowsState)) return &as<LockRowsState>(node)->lr_epqstate;
  return IsA(node, ModifyTableState) ? &as<ModifyTableState>(node)->mt_epqstate : nullptr;
}

void isolate_rechecks(const EState& executor, PlanState* root) {
  // One parameter only restarts the recheck.
  if (get_parameters(executor).size() > 1 &&
      std::ranges::any_of(std::span(executor.es_relations, executor.es_range_table_size),
                          [](Relation table) { return table && is_distributed_table(table); })) {
    add_recheck_roots(executor, root);
  }
}

}  // namespace mpp

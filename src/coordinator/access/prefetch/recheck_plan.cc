#include "coordinator/access/prefetch/recheck_plan.h"

#include <algorithm>
#include <span>

#include "coordinator/access/prefetch/plan_effects.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/query/analysis/postgres_tree.h"
#include "coordinator/query/executor/rescans.h"

extern "C" {
#include "executor/executor.h"
#include "nodes/extensible.h"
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

void isolate_nodes(const EState& executor, PlanState* root);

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

void mark_external_parameters_changed(PlanState* node) {
  node->chgParam = bms_add_members(node->chgParam, node->plan->extParam);
  // The rescan of `node` does not reach a CTE that belongs to a node above it.
  foreach_ptr(PlanState, subplan, node->state->es_subplanstates) {
    if (subplan != nullptr) UpdateChangedParamSet(subplan, node->plan->extParam);
  }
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
  call_cpp([&] { isolate_nodes(*executor, outerPlanState(node)); });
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

void isolate_cte(const CteScanState& scan) {
  const EState& executor = *scan.ss.ps.state;
  if (!bms_is_empty(scan.cteplanstate->plan->extParam)) {
    // Only the initialization of a CteScan reads this pointer to the owner of the stored rows.
    executor.es_param_exec_vals[as<CteScan>(scan.ss.ps.plan)->cteParam].value = 0;
  } else if (scan.leader->ss.ps.state != &executor) {
    ExecSetExecProcNode(scan.cteplanstate, read_original_cte);
  }
}

void isolate_nodes(const EState& executor, PlanState* root) {
  for (PlanState* node : list_plan_nodes(executor, root)) {
    if (IsA(node, CteScanState)) isolate_cte(*as<CteScanState>(node));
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
    isolate_nodes(executor, root);
  }
}

}  // namespace mpp

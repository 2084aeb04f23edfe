#include "coordinator/access/prefetch/plan_effects.h"

#include <algorithm>
#include <span>
#include <vector>

#include "coordinator/catalog/triggers.h"
#include "coordinator/load/partitions.h"
#include "coordinator/load/row_constraints.h"
#include "coordinator/query/executor/rescans.h"
#include "coordinator/query/scan_plan.h"

extern "C" {
#include "catalog/partition.h"
#include "executor/executor.h"
#include "optimizer/optimizer.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

using EffectFinder = Effect (*)(void* tree);

Effect find_strongest_effect(void* tree) { return analyze_expression(tree).effect; }

// Counts a random value or the time as Effect::kAny, because a second evaluation would differ.
Effect find_repetition_effect(void* tree) {
  const FunctionProperties properties = analyze_expression(tree);
  return properties.is_volatile() ? Effect::kAny : properties.effect;
}

Effect find_expression_effect(std::initializer_list<void*> expressions,
                              EffectFinder find_effect = find_strongest_effect) {
  Effect effect = Effect::kNone;
  for (void* expression : expressions) {
    if (expression != nullptr) effect = std::max(effect, find_effect(expression));
  }
  return effect;
}

Effect find_modification_effect(ModifyTableState* node) {
  const auto& plan = *as<ModifyTable>(node->ps.plan);
  Effect effect = find_expression_effect({plan.returningLists, plan.withCheckOptionLists,
                                          plan.onConflictSet, plan.onConflictWhere,
                                          plan.mergeActionLists, plan.mergeJoinConditions});
  for (const ResultRelInfo& table : std::span(node->resultRelInfo, node->mt_nrels)) {
    effect = std::max(effect, find_table_effect(table.ri_RelationDesc, *node));
  }
  // A new row may be routed to a partition that is not among those.
  Relation root = node->rootResultRelInfo->ri_RelationDesc;
  if (!is_partitioned_table(root) || node->operation == CMD_DELETE ||
      (node->operation == CMD_UPDATE && !plan.partColsUpdated)) {
    return effect;
  }
  return std::ranges::any_of(list_partitions(root), has_own_before_row_trigger)
             ? Effect::kAny
             : std::max(effect, find_table_effect(root, *node));
}

Effect find_custom_scan_effect(const CustomScan& scan, EffectFinder find_effect) {
  if (scan.methods == &kTableScanMethods) {
    return boolVal(list_nth(scan.custom_private, kReadsChangedSettingField))
               ? Effect::kAny
               : find_expression_effect({scan.custom_exprs}, find_effect);
  }
  return scan.methods == &kQueryScanMethods
             ? find_effect(get_field<Query>(scan.custom_private, kQueryField))
             : Effect::kAny;
}

bool is_table_or_partition(Oid relation_oid, Oid table_oid) {
  return relation_oid == table_oid || call_postgres([&] {
           return get_rel_relispartition(relation_oid) &&
                  list_member_oid(get_partition_ancestors(relation_oid), table_oid);
         });
}

// A correlated locking subquery runs between the statement's changes, and skips the changed rows.
// So does any other one of an upsert, whose rows update other rows than themselves.
bool skips_changed_rows(const LockRowsState& node) {
  const EState& executor = *node.ps.state;
  const bool is_correlated = !bms_is_empty(node.ps.plan->extParam) && !call_postgres([&] {
    return is_scanned_once(executor, node.ps.plan);
  });
  foreach_ptr(ResultRelInfo, table, executor.es_opened_result_relations) {
    if (!is_correlated && table->ri_onConflict == nullptr) continue;
    foreach_ptr(ExecAuxRowMark, mark, node.lr_arowMarks) {
      if (is_table_or_partition(mark->rowmark->relid, table->ri_RelationDesc->rd_id)) return true;
    }
  }
  return false;
}

// Excludes the target list and the filter. The planner puts no volatile function into an index
// condition, a hash or merge key, or a parameter of Memoize.
Effect find_node_effect(PlanState* node, EffectFinder find_effect = find_strongest_effect) {
  Plan* plan = node->plan;
  switch (nodeTag(plan)) {
    case T_Agg:
    case T_Append:
    case T_BitmapAnd:
    case T_BitmapHeapScan:
    case T_BitmapIndexScan:
    case T_BitmapOr:
    case T_CteScan:
    case T_Group:
    case T_Hash:
    case T_IncrementalSort:
    case T_IndexOnlyScan:
    case T_IndexScan:
    case T_Material:
    case T_Memoize:
    case T_MergeAppend:
    case T_NamedTuplestoreScan:
    case T_ProjectSet:
    case T_RecursiveUnion:
    case T_SeqScan:
    case T_SetOp:
    case T_Sort:
    case T_SubqueryScan:
    case T_TidRangeScan:
    case T_TidScan:
    case T_Unique:
    case T_WorkTableScan:
      return Effect::kNone;
    case T_HashJoin:
    case T_MergeJoin:
    case T_NestLoop:
      return find_expression_effect({as<Join>(plan)->joinqual}, find_effect);
    case T_CustomScan:
      return find_custom_scan_effect(*as<CustomScan>(plan), find_effect);
    case T_ForeignScan:
      // Only a trigger or a function could change the foreign table meanwhile.
      return std::max(Effect::kSequence,
                      find_expression_effect({as<ForeignScan>(plan)->fdw_exprs}));
    case T_FunctionScan:
      return find_expression_effect({as<FunctionScan>(plan)->functions}, find_effect);
    case T_Limit:
      return find_expression_effect({as<Limit>(plan)->limitOffset, as<Limit>(plan)->limitCount},
                                    find_effect);
    case T_LockRows:
      return skips_changed_rows(*as<LockRowsState>(node)) ? Effect::kAny : Effect::kNone;
    case T_ModifyTable:
      return find_modification_effect(as<ModifyTableState>(node));
    case T_Result:
      return find_expression_effect({as<Result>(plan)->resconstantqual}, find_effect);
    case T_SampleScan:
      return find_expression_effect({as<SampleScan>(plan)->tablesample}, find_effect);
    case T_TableFuncScan:
      return find_expression_effect({as<TableFuncScan>(plan)->tablefunc}, find_effect);
    case T_ValuesScan:
      return find_expression_effect({as<ValuesScan>(plan)->values_lists}, find_effect);
    case T_WindowAgg:
      return find_expression_effect(
          {as<WindowAgg>(plan)->startOffset, as<WindowAgg>(plan)->endOffset}, find_effect);
    default:
      return Effect::kAny;
  }
}

// Returns the effect of the trees below `roots`, without that below `excluded`.
Effect find_tree_effect(std::vector<PlanState*> roots, const PlanState* excluded,
                        EffectFinder find_effect = find_strongest_effect) {
  Effect effect = Effect::kNone;
  while (!roots.empty() && effect != Effect::kAny) {
    PlanState* node = roots.back();
    roots.pop_back();
    if (node == nullptr || node == excluded) continue;
    effect =
        std::max({effect, find_node_effect(node, find_effect),
                  find_expression_effect({node->plan->targetlist, node->plan->qual}, find_effect)});
    std::ranges::copy(list_children(node), std::back_inserter(roots));
  }
  return effect;
}

}  // namespace

std::vector<PlanState*> list_children(PlanState* node) {
  if (IsA(node, SubqueryScanState)) return {as<SubqueryScanState>(node)->subplan};
  if (const auto* append = as<AppendState>(node); IsA(node, AppendState))
    return {append->appendplans, append->appendplans + append->as_nplans};
  if (const auto* merge = as<MergeAppendState>(node); IsA(node, MergeAppendState))
    return {merge->mergeplans, merge->mergeplans + merge->ms_nplans};
  std::vector<PlanState*> children = {outerPlanState(node), innerPlanState(node)};
  std::erase(children, nullptr);
  return children;
}

std::vector<PlanState*> list_plan_nodes(const EState& executor, PlanState* root) {
  std::vector<PlanState*> nodes = {root};
  foreach_ptr(PlanState, subplan, executor.es_subplanstates) nodes.push_back(subplan);
  std::erase(nodes, nullptr);
  for (size_t index = 0; index < nodes.size(); ++index)
    std::ranges::copy(list_children(nodes[index]), std::back_inserter(nodes));
  return nodes;
}

bool is_table_append(const AppendState& append) {
  const int parent_index = bms_next_member(as<Append>(append.ps.plan)->apprelids, -1);
  return parent_index > 0 && exec_rt_fetch(parent_index, append.ps.state)->rtekind == RTE_RELATION;
}

Effect find_source_effect(PlanState* node) {
  std::vector<PlanState*> roots = {outerPlanState(node)};
  foreach_ptr(PlanState, subplan, node->state->es_subplanstates) roots.push_back(subplan);
  return find_tree_effect(std::move(roots), node);
}

Effect find_plan_effect(PlanState* root) {
  std::vector<PlanState*> roots = {root};
  foreach_ptr(PlanState, subplan, root->state->es_subplanstates) roots.push_back(subplan);
  return find_tree_effect(std::move(roots), nullptr);
}

Effect find_filter_effect(PlanState* node) {
  if (node->plan->qual == NIL) return Effect::kNone;
  std::vector<PlanState*> inputs;
  visit_descendants(node->plan->qual, [&](Node* part, Index) {
    if (!IsA(part, SubPlan)) return;
    inputs.push_back(
        as<PlanState>(list_nth(node->state->es_subplanstates, as<SubPlan>(part)->plan_id - 1)));
  });
  for (size_t index = 0; index < inputs.size(); ++index) {
    PlanState* input = inputs[index];
    std::vector<PlanState*> children = list_children(input);
    if (IsA(input, CteScanState)) children.push_back(as<CteScanState>(input)->cteplanstate);
    for (List* subplans : {input->initPlan, input->subPlan}) {
      foreach_node(SubPlanState, subplan, subplans) children.push_back(subplan->planstate);
    }
    for (PlanState* child : children) {
      if (std::ranges::count(inputs, child) == 0) inputs.push_back(child);
    }
  }
  return std::max(find_expression_effect({node->plan->qual}),
                  find_tree_effect(std::move(inputs), nullptr));
}

bool is_expression_repeatable(void* expression) {
  return find_expression_effect({expression}, find_repetition_effect) == Effect::kNone;
}

bool are_subplans_repeatable(ModifyTableState* node) {
  const EState& executor = *node->ps.state;
  if (executor.es_plannedstmt->hasModifyingCTE) return false;
  // A locking subquery skips the rows that the statement has changed.
  foreach_node(PlanRowMark, mark, executor.es_plannedstmt->rowMarks) {
    if (mark->strength != LCS_NONE) return false;
  }
  std::vector<PlanState*> subplans;
  foreach_ptr(PlanState, subplan, executor.es_subplanstates) subplans.push_back(subplan);
  return find_modification_effect(node) != Effect::kAny &&
         find_tree_effect(std::move(subplans), nullptr, find_repetition_effect) == Effect::kNone;
}

Effect find_consumer_effect(PlanState* node, PlanState* root) {
  return std::max(find_node_effect(node), find_tree_effect({root}, node));
}

Effect find_table_effect(Relation table, const ModifyTableState& node) {
  // The target may also be a foreign table, or a view with INSTEAD OF triggers.
  if (!RELKIND_HAS_TABLE_AM(table->rd_rel->relkind) && !is_partitioned_table(table))
    return Effect::kAny;
  if (const TriggerDesc* triggers = table->trigdesc) {
    // MERGE, and an update that moves a row to another partition, can fire all three kinds.
    const bool is_insert = node.operation == CMD_INSERT;
    const bool may_update =
        !is_insert || as<ModifyTable>(node.ps.plan)->onConflictAction == ONCONFLICT_UPDATE;
    if (triggers->trig_insert_before_row || (may_update && triggers->trig_update_before_row) ||
        (!is_insert && triggers->trig_delete_before_row)) {
      return Effect::kAny;
    }
  }
  return find_expression_effect({list_violations(table)});
}

}  // namespace mpp

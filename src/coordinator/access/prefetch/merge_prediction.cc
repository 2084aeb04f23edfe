#include "coordinator/access/prefetch/merge_prediction.h"

#include "coordinator/access/prefetch/plan_effects.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "executor/executor.h"
#include "optimizer/clauses.h"
}

namespace mpp {
namespace {

bool has_subplan(void* expression) {
  return call_postgres([&] { return contain_subplans(static_cast<Node*>(expression)); });
}

}  // namespace

MergePredictor::MergePredictor(ModifyTableState* node, ResultRelInfo* table)
    : context_(node->ps.ps_ExprContext), table_(table) {
  const auto add_condition = [this](const ExprState* condition) {
    if (condition == nullptr) return;
    has_conditions_ = true;
    are_conditions_repeatable_ &= is_expression_repeatable(condition->expr);
    has_condition_subplan_ |= has_subplan(condition->expr);
  };
  add_condition(table->ri_MergeJoinCondition);
  for (const MergeMatchKind kind : {MERGE_WHEN_MATCHED, MERGE_WHEN_NOT_MATCHED_BY_SOURCE}) {
    foreach_ptr(MergeActionState, action, table->ri_MergeActions[kind]) {
      add_condition(action->mas_whenqual);
      are_assignments_repeatable_ &= is_expression_repeatable(action->mas_action->targetList);
      has_assignment_subplan_ |= has_subplan(action->mas_action->targetList);
    }
  }
}

// Follows ExecMergeMatched().
MergeActionState* MergePredictor::find_action(TupleTableSlot* source_row) const {
  ResetExprContext(context_);
  context_->ecxt_scantuple = table_->ri_oldTupleSlot;
  context_->ecxt_innertuple = source_row;
  const MergeMatchKind kind = ExecQual(table_->ri_MergeJoinCondition, context_)
                                  ? MERGE_WHEN_MATCHED
                                  : MERGE_WHEN_NOT_MATCHED_BY_SOURCE;
  foreach_ptr(MergeActionState, action, table_->ri_MergeActions[kind]) {
    if (ExecQual(action->mas_whenqual, context_)) return action;
  }
  return nullptr;
}

std::optional<CmdType> MergePredictor::predict_action(
    TupleTableSlot* source_row, absl::FunctionRef<void(TupleTableSlot*)> load_target_row) const {
  if (!are_conditions_repeatable_ || has_condition_subplan_) return std::nullopt;
  if (has_conditions_) load_target_row(table_->ri_oldTupleSlot);
  const MergeActionState* action = call_postgres([&] { return find_action(source_row); });
  return action != nullptr ? action->mas_action->commandType : CMD_NOTHING;
}

TupleTableSlot* MergePredictor::predict_version(
    TupleTableSlot* source_row, absl::FunctionRef<void(TupleTableSlot*)> load_target_row) const {
  if (!can_predict_versions()) return nullptr;
  load_target_row(table_->ri_oldTupleSlot);
  return call_postgres([&]() -> TupleTableSlot* {
    const MergeActionState* action = find_action(source_row);
    if (action == nullptr || action->mas_action->commandType == CMD_NOTHING) return nullptr;
    return action->mas_action->commandType == CMD_UPDATE ? ExecProject(action->mas_proj)
                                                         : table_->ri_oldTupleSlot;
  });
}

}  // namespace mpp

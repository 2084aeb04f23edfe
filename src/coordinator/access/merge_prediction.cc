#include "coordinator/access/merge_prediction.h"

#include "coordinator/query/side_effects.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "executor/executor.h"
#include "optimizer/clauses.h"
#include "optimizer/optimizer.h"
}

namespace mpp {
namespace {

bool is_repeatable(void* expression) {
  auto* node = static_cast<Node*>(expression);
  return node == nullptr || (call_postgres([&] {
                               return !contain_volatile_functions(node) && !contain_subplans(node);
                             }) &&
                             find_strongest_effect(node) == Effect::kNone);
}

}  // namespace

MergePredictor::MergePredictor(ModifyTableState* node, ResultRelInfo* table)
    : context_(node->ps.ps_ExprContext), table_(table) {
  const auto add_condition = [this](const ExprState* condition) {
    if (condition == nullptr) return;
    has_conditions_ = true;
    are_conditions_repeatable_ &= is_repeatable(condition->expr);
  };
  add_condition(table->ri_MergeJoinCondition);
  for (const MergeMatchKind kind : {MERGE_WHEN_MATCHED, MERGE_WHEN_NOT_MATCHED_BY_SOURCE}) {
    foreach_ptr(MergeActionState, action, table->ri_MergeActions[kind]) {
      add_condition(action->mas_whenqual);
      are_assignments_repeatable_ &= is_repeatable(action->mas_action->targetList);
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
  if (!are_conditions_repeatable_) return std::nullopt;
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

#include "coordinator/access/merge_prediction.h"

#include "coordinator/query/side_effects.h"
#include "postgres/error_boundary.h"

extern "C" {
#include "executor/executor.h"
#include "optimizer/clauses.h"
#include "optimizer/optimizer.h"
}

namespace mpp {

MergePredictor::MergePredictor(ModifyTableState* node, ResultRelInfo* table)
    : context_(node->ps.ps_ExprContext), table_(table) {
  const auto add_condition = [this](const ExprState* condition) {
    if (condition == nullptr) return;
    has_conditions_ = true;
    auto* expression = reinterpret_cast<Node*>(condition->expr);
    are_conditions_repeatable_ &= call_postgres(
        [&] { return !contain_volatile_functions(expression) && !contain_subplans(expression); });
    are_conditions_repeatable_ &= find_strongest_effect(expression) == Effect::kNone;
  };
  add_condition(table->ri_MergeJoinCondition);
  for (const MergeMatchKind kind : {MERGE_WHEN_MATCHED, MERGE_WHEN_NOT_MATCHED_BY_SOURCE}) {
    foreach_ptr(MergeActionState, action, table->ri_MergeActions[kind]) {
      add_condition(action->mas_whenqual);
    }
  }
}

// Follows ExecMergeMatched().
std::optional<CmdType> MergePredictor::predict_action(
    TupleTableSlot* source_row, absl::FunctionRef<void(TupleTableSlot*)> load_target_row) const {
  if (!are_conditions_repeatable_) return std::nullopt;
  if (has_conditions_) load_target_row(table_->ri_oldTupleSlot);
  return call_postgres([&] {
    ResetExprContext(context_);
    context_->ecxt_scantuple = table_->ri_oldTupleSlot;
    context_->ecxt_innertuple = source_row;
    const MergeMatchKind kind = ExecQual(table_->ri_MergeJoinCondition, context_)
                                    ? MERGE_WHEN_MATCHED
                                    : MERGE_WHEN_NOT_MATCHED_BY_SOURCE;
    foreach_ptr(MergeActionState, action, table_->ri_MergeActions[kind]) {
      if (ExecQual(action->mas_whenqual, context_)) return action->mas_action->commandType;
    }
    return CMD_NOTHING;
  });
}

}  // namespace mpp

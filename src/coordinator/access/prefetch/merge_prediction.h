#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "postgres/server.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// Tells what a MERGE will do with a row of one of its target tables, so that the row can be locked
// ahead in the mode of that action, or not at all.
class MergePredictor {
 public:
  // The public functions throw PostgresError.
  MergePredictor(ModifyTableState* node, ResultRelInfo* table);

  // Returns CMD_UPDATE, CMD_DELETE or CMD_NOTHING, or nullopt if a condition must not be evaluated
  // twice. Calls `load_target_row` only if the action depends on a condition.
  std::optional<CmdType> predict_action(
      TupleTableSlot* source_row, absl::FunctionRef<void(TupleTableSlot*)> load_target_row) const;
  [[nodiscard]] bool can_predict_versions() const {
    return are_conditions_repeatable_ && are_assignments_repeatable_;
  }
  [[nodiscard]] bool has_subplans() const {
    return has_condition_subplan_ || has_assignment_subplan_;
  }
  // Returns the row's new version, its old one if it is deleted, and null if it stays unchanged or
  // an expression must not be evaluated twice. The result is valid until the next call.
  // Precondition: if has_subplans(), then are_subplans_repeatable().
  TupleTableSlot* predict_version(TupleTableSlot* source_row,
                                  absl::FunctionRef<void(TupleTableSlot*)> load_target_row) const;

 private:
  // C-style code. Returns null if no action applies.
  MergeActionState* find_action(TupleTableSlot* source_row) const;

  ExprContext* context_;
  ResultRelInfo* table_;
  bool has_conditions_ = false;
  bool has_condition_subplan_ = false;
  bool has_assignment_subplan_ = false;
  // Both disregard subplans.
  bool are_conditions_repeatable_ = true;
  bool are_assignments_repeatable_ = true;
};

}  // namespace mpp

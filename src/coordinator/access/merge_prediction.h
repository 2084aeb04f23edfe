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
  // Both functions throw PostgresError.
  MergePredictor(ModifyTableState* node, ResultRelInfo* table);

  // Returns CMD_UPDATE, CMD_DELETE or CMD_NOTHING, or nullopt if a condition must not be evaluated
  // twice. Calls `load_target_row` only if the action depends on a condition.
  std::optional<CmdType> predict_action(
      TupleTableSlot* source_row, absl::FunctionRef<void(TupleTableSlot*)> load_target_row) const;

 private:
  ExprContext* context_;
  ResultRelInfo* table_;
  bool has_conditions_ = false;
  bool are_conditions_repeatable_ = true;
};

}  // namespace mpp

#pragma once

#include <vector>

#include "coordinator/query/executor/deferred_columns.h"

extern "C" {
#include "nodes/execnodes.h"
}

namespace mpp {

// Evaluates DeferredColumns for the rows of a scan. A part that reads no column is evaluated at
// most once in a fetch, because it may be a function that runs a query. Methods throw
// PostgresError.
class FetchProjection {
 public:
  // Checks the privileges on the functions. Allocates in the executor's memory context.
  FetchProjection(const DeferredColumns& columns, ScanState& scan);
  FetchProjection(const FetchProjection&) = delete;
  FetchProjection& operator=(const FetchProjection&) = delete;

  // Has the columns of the operand query.
  [[nodiscard]] TupleTableSlot* get_operand_slot() const { return row_context_->ecxt_scantuple; }
  void start_fetch();
  // Fills the scan slot from the operand slot.
  void project_row();

 private:
  struct StablePart {
    ExprState* state;
    ParamExternData result{};
    bool is_evaluated = false;
  };

  // Replaces each part of `node` that reads no column by a parameter that numbers `stable_parts_`.
  Node* extract_stable_parts(Node* node);
  // C-style code.
  static ParamExternData* fetch_parameter(ParamListInfo parameters, int number, bool is_speculative,
                                          ParamExternData* workspace);

  ExprContext* fetch_context_;
  ExprContext* row_context_;
  std::vector<StablePart> stable_parts_;
  ProjectionInfo* projection_ = nullptr;
};

}  // namespace mpp

#pragma once

#include <absl/functional/function_ref.h>

#include "execution/expression_evaluator.h"

namespace mpp {

// The number of bytes that the expressions of one operator may allocate for the strings of several
// rows. A single row may exceed it.
inline constexpr size_t kMaxEvaluationBytes = size_t{32} << 20;

// Bounds the memory of expressions whose values are much wider than their arguments. The size of a
// value is unknown until it is computed, so an evaluation that allocates too much is abandoned and
// repeated with fewer rows. Not thread-safe.
class EvaluationSlicer {
 public:
  explicit EvaluationSlicer(const EvaluationContext& context) : context_(context) {}

  // Calls `evaluate` with a prefix of the rows of `input` from `offset` on, and returns the length
  // of the prefix for which it returned. Within such a call, other slicers pass on all their rows.
  // Precondition: `offset` is less than input.row_count.
  uint32_t evaluate_prefix(const Batch& input, uint32_t offset,
                           absl::FunctionRef<void(const Batch&)> evaluate);

 private:
  const EvaluationContext& context_;
  uint32_t max_row_count_ = UINT32_MAX;
};

}  // namespace mpp

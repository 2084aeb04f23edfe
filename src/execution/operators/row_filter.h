#pragma once

#include <memory>
#include <span>
#include <vector>

#include "execution/expression_evaluator.h"
#include "execution/pipeline/columns.h"

namespace mpp {

// Evaluates conjuncts in order, each only for the rows that passed the earlier ones.
class RowFilter {
 public:
  RowFilter(std::span<const Expression> conjuncts, std::span<const ColumnId> input_columns,
            const EvaluationContext& context);

  // Returns the ascending indexes of the rows that pass. They are valid until the next call.
  std::span<const uint32_t> select(const Batch& input);

 private:
  struct Conjunct {
    ColumnSelector selector;
    std::unique_ptr<ExpressionEvaluator> evaluator;
  };

  std::vector<Conjunct> conjuncts_;
  std::vector<uint32_t> row_indexes_;
  std::vector<uint32_t> passing_indexes_;
};

}  // namespace mpp

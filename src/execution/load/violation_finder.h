#pragma once

#include <memory>
#include <span>
#include <vector>

#include "execution/expression_evaluator.h"

namespace mpp {

// Evaluates a table's negated constraints. Not thread-safe.
class ViolationFinder {
 public:
  ViolationFinder(std::span<const Expression> violations, std::span<const ColumnId> columns,
                  const EvaluationContext& context) {
    for (const Expression& violation : violations) {
      evaluators_.push_back(ExpressionEvaluator::create(violation, columns, context));
    }
  }

  // Returns the indexes of the violating rows, possibly repeated. Throws an expression's Error.
  std::vector<uint32_t> find_rows(const Batch& rows) {
    std::vector<uint32_t> violating_rows;
    std::vector<uint32_t> selected_rows;
    for (const auto& evaluator : evaluators_) {
      evaluator->select(rows, selected_rows);
      violating_rows.insert(violating_rows.end(), selected_rows.begin(), selected_rows.end());
    }
    return violating_rows;
  }

 private:
  std::vector<std::unique_ptr<ExpressionEvaluator>> evaluators_;
};

}  // namespace mpp

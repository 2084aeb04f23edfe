#include "execution/operators/row_filter.h"

#include <numeric>

namespace mpp {

RowFilter::RowFilter(std::span<const Expression> conjuncts, std::span<const ColumnId> input_columns,
                     const EvaluationContext& context) {
  for (const Expression& conjunct : conjuncts) {
    std::vector<ColumnId> columns;
    add_referenced_columns(columns, conjunct);
    conjuncts_.push_back({ColumnSelector(input_columns, columns),
                          ExpressionEvaluator::create(conjunct, columns, context)});
  }
}

std::span<const uint32_t> RowFilter::select(const Batch& input) {
  if (conjuncts_.empty()) {
    row_indexes_.resize(input.row_count);
    std::iota(row_indexes_.begin(), row_indexes_.end(), 0);
  }
  bool is_every_row_selected = true;
  for (const auto& [selector, evaluator] : conjuncts_) {
    if (is_every_row_selected) {
      evaluator->select(selector.copy_columns(input), row_indexes_);
    } else {
      evaluator->select(selector.gather_rows(input, row_indexes_), passing_indexes_);
      for (uint32_t& index : passing_indexes_) index = row_indexes_[index];
      row_indexes_.swap(passing_indexes_);
    }
    if (row_indexes_.empty()) break;
    is_every_row_selected = row_indexes_.size() == input.row_count;
  }
  return row_indexes_;
}

}  // namespace mpp

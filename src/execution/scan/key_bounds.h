#pragma once

#include <memory>

#include "common/integer_range.h"
#include "execution/scan/row_group_selector.h"

namespace mpp {

// Computes bounds of an integer column over the rows that a scan can emit, without running it. It
// decodes the column only in row groups whose stored bounds could be too wide.
class KeyBoundsFinder {
 public:
  // Returns whether `scan` has a filter that the finder may evaluate.
  static bool has_usable_filter(const ScanOperator& scan);

  // The result is the full range if more than `max_row_count` rows are in unpruned row groups.
  KeyBoundsFinder(const OperatorContext& context, std::shared_ptr<const TableSnapshot> table,
                  ColumnId column_id, double max_row_count);

  // Examines a few row groups. Returns whether the bounds are complete.
  bool advance();
  // Covers all non-NULL values; min > max if there are none.
  [[nodiscard]] IntegerRange get_bounds() const { return bounds_; }

 private:
  void add_selected_rows();

  const PlanNode node_;
  OperatorCounters counters_;
  ScanState state_;
  RowGroupSelector selector_;
  RowSelection selection_;
  const size_t column_index_;
  const double max_row_count_;
  double row_count_ = 0;
  IntegerRange bounds_ = kEmptyRange;
};

}  // namespace mpp

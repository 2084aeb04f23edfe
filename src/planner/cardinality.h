#pragma once

#include <optional>
#include <span>
#include <vector>

#include "planner/optimizer_input.h"

namespace mpp {

struct ColumnEstimate {
  // The size of the column's domain. Only filters on the column itself reduce it, so the rows of a
  // filtered dimension divided by its key's domain give the selectivity of the join.
  double distinct_count = 0;
  double null_fraction = 0;
  // The fraction of the rows that have the most common value, or 0 if unknown.
  double max_frequency = 0;
  // Encoded size in an exchange.
  double byte_count = 4;
  // Set for a column of a scan.
  std::optional<uint32_t> table_index;
  // The scan whose statistics describe the column. For an append it is that of one child.
  std::optional<uint32_t> statistics_table_index;
  ColumnNumber column_number = 0;
  // The distinct count is only a bound, derived from the operands of an expression.
  bool is_computed = false;
};

// Estimates row counts. Operators must be described bottom-up, before their columns are used.
class CardinalityEstimator {
 public:
  CardinalityEstimator(const QueryPlan& plan, const OptimizerInput& input);

  ColumnEstimate& get_column(ColumnId column_id);
  // Returns the scan's row count.
  double describe_scan(const ScanOperator& scan);
  void describe_expression(ColumnId column_id, const Expression& expression, double row_count);
  // For a column about which nothing is known but a bound of its distinct count.
  void describe_column(ColumnId column_id, double distinct_count);

  double estimate_selectivity(std::span<const Expression> conjuncts);
  double estimate_selectivity(const Expression& filter);
  double estimate_distinct_count(const Expression& expression);
  // Returns the number of values from which two join keys are drawn.
  double estimate_shared_domain(ColumnId left, ColumnId right);
  double estimate_group_count(std::span<const ColumnId> keys, double row_count);
  double estimate_row_bytes(std::span<const ColumnId> columns);
  // Returns the hash_keys() of the values that at least `min_fraction` of the rows have. Every call
  // for one column gets the result of the first, so that both inputs of a join agree.
  std::vector<uint64_t> hash_frequent_values(ColumnId column_id, double min_fraction);

 private:
  double estimate_comparison(const Expression& operand, Comparison comparison,
                             const Expression& constant);

  const QueryPlan& plan_;
  const OptimizerInput& input_;
  std::vector<ColumnEstimate> columns_;
  std::map<ColumnId, std::vector<uint64_t>> frequent_hashes_;
  // After the scan's filters; indexed by table_index.
  std::vector<double> scan_row_counts_;
};

}  // namespace mpp

#pragma once

// The cost of a whole distributed plan, in nanoseconds of all processes together. It serves to
// compare plans that read the same rows from different storages.

#include <absl/functional/function_ref.h>

#include <span>

#include "planner/optimizer_input.h"

namespace mpp {

// Finding one row by a unique key.
inline constexpr double kKeyLookupCost = 30'000;

// A filter that a join passes down its probe side at run time.
struct JoinFilterEstimate {
  ColumnId column_id = 0;
  double selectivity = 1;
  double key_count = 0;
};

// The properties of a storage that let a scan skip rows.
struct ScanLayout {
  double row_count = 0;
  std::vector<ColumnNumber> distribution_columns;
  std::vector<ColumnNumber> sort_columns;
  // Further columns whose values are assumed to ascend with the rows.
  std::vector<ColumnNumber> correlated_columns;
  std::vector<std::vector<ColumnNumber>> indexed_keys;
};

ScanLayout describe_table_layout(const ScanOperator& scan, const TableInfo& table);

struct ScanEstimate {
  // After the join filters.
  double row_count = 0;
  double cost = 0;
};

ScanEstimate estimate_scan(const ScanOperator& scan, const ScanLayout& layout,
                           std::span<const JoinFilterEstimate> join_filters, const QueryPlan& plan,
                           const OptimizerInput& input);

using ScanCostFunction =
    absl::FunctionRef<double(const PlanNode&, std::span<const JoinFilterEstimate>)>;

// Precondition: every node has its output columns, and every exchange its receivers.
double estimate_plan_cost(const QueryPlan& plan, const OptimizerInput& input,
                          ScanCostFunction get_scan_cost);

}  // namespace mpp

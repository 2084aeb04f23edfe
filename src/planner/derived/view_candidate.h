#pragma once

#include <functional>
#include <memory>

#include "planner/derived/definition/change_terms.h"
#include "planner/derived/derived_table_report.h"
#include "planner/optimizer_input.h"

namespace mpp {

// The OID of a table that a query or a view names.
using RelationId = uint32_t;

// The named table of one ScanOperator.
struct ScannedRelation {
  // 0 if no view may replace the scan.
  RelationId relation_id = 0;
  // The named table's numbers of the columns that cannot be NULL.
  std::vector<ColumnNumber> not_null_columns;
  bool is_partition = false;
  // For a partition: the named table's number of each column that has another one there.
  std::map<ColumnNumber, ColumnNumber> parent_column_numbers;
  // If set, no other view may replace the scan.
  std::optional<DerivedTableId> required_view_id;
};

struct ViewPattern;

struct ViewCandidate {
  DerivedTableId id = 0;
  std::shared_ptr<const ViewPattern> pattern;
  // Returns the stored rows and the change terms. Called only after a match. Each call adds new
  // columns to the plan, and new tables to the input.
  std::function<SignedRows(QueryPlan&, OptimizerInput&)> bind_rows;
};

}  // namespace mpp

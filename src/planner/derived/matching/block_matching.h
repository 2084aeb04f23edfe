#pragma once

// Decides whether a view can replace inputs of a query block.

#include "planner/derived/matching/aggregate_derivation.h"

namespace mpp {

struct ViewMatch {
  ViewMapping mapping;
  // The block's inputs that the view replaces, and those of them that are joined to it again.
  std::vector<size_t> replaced_inputs;
  std::vector<size_t> rejoined_inputs;
  // The conjuncts on only the replaced inputs: as the query has them, and in stored columns.
  std::vector<Expression> source_filters;
  std::vector<Expression> view_filters;
  // Each selects a partial period among the rows of `source_filters`; `view_filters` exclude those.
  std::vector<Expression> partial_period_filters;
  // The other parts of the QueryBlock, in stored columns and those of the remaining inputs.
  std::vector<RowWiseOperator> joins;
  std::vector<Expression> filters;
  std::vector<RowWiseOperator> expansions;
  std::vector<Expression> keys;
  std::vector<DerivedAggregate> aggregates;
  // The stored count(*).
  Expression row_count;

  // Visits the expressions of those other parts.
  void visit_expressions(absl::FunctionRef<void(Expression&)> visit);
};

// Returns the first match, or nullopt after setting `rejection_reason`, which is empty if the block
// lacks a source. `tables` and `relations` are indexed by ScanOperator::table_index. The result
// refers to `plan`, `block` and `pattern`.
std::optional<ViewMatch> match_block(const QueryPlan& plan, const QueryBlock& block,
                                     const ViewPattern& pattern, std::span<const TableInfo> tables,
                                     std::span<const ScannedRelation> relations,
                                     std::string_view& rejection_reason);

}  // namespace mpp
